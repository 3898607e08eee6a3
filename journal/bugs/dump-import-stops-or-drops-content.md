# A dump import stops at one thing, or drops it unlisted

**Found by** an independent model tester of imports and SDKs.

**How it showed.** In six ways.

- The internal index `.meili_dsr` of Meilisearch 1.50 ends the import before it loads anything, and so do the `._*` files of an archive repacked on macOS.
- The rule files of 1.41 to 1.49 and the chat settings are neither loaded nor listed.
- The embeddings that Meilisearch writes into `_vectors` appear in every hit, and `true` matches every document.
- A payload limit under 200 MB, or a failed task, leaves later indexes and all keys missing.
- A key whose creation is retried after a lost response is listed as not carried over.
- `--map`, `--primary-key`, `--idempotency-key` and the format options are ignored.

**Cause.** The import knew a fixed set of files, and treated every refusal except that of one document's limits or of a setting as fatal.

**Fix.** Each thing is carried over as Meilisearch served it, or listed, and only a failure of the cluster ends the import.

- Every unknown entry of the archive that is not empty is listed.
- Rules are converted from all three formats. `contains` matched a substring and becomes `words`, which is listed.
- `_vectors` is removed and listed.
- A refused part is halved until single documents remain. After 500 refusals of content in one index, a refused part is listed by its lines, so that a limit of the whole index costs no task for each document.
- A key that exists with the same definition counts as imported, and the options for files are refused.
- After 409 `write_overtaken`, a write is repeated only if the index has no task of another client. Otherwise the error names the complete, incomplete and missing indexes. `restore-index` repeats such a write to its private copy, and never the swap.

The dumps with rules in the tests are built after Meilisearch's source. No binary of those releases has written them.

**Test.** Six tests in `api/import_dumps.rs`, from `search_rules_of_every_format_are_loaded_or_listed` on.

**Cost.** A refused part is sent again in halves. A first version copied every document field by field, and took 1.3 s instead of 0.9 s for 200,000. Only those with `_vectors` are now.
