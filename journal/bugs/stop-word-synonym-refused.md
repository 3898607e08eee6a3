# An index refused its own settings after a synonym became a stop word

**Found by** an independent model tester of settings.

**How it showed.** `PATCH /settings` with the output of `GET /settings` got `invalid_settings_synonyms`.

**Cause.** The check for synonyms without a word did not count stop words, and covered stored synonyms too.

**Fix.** Counting a stop word as a word [was undone](stop-word-synonym-ignored.md). An entry that the index
already has is not checked. `restore-index` [omits the check](undo-refuses-stored-synonym.md).

**Test.** `stored_settings_with_an_unmatchable_synonym_are_a_valid_patch`.

**Cost.** None. Another index still refuses `+` if `dictionary` no longer has it, and names the entry.
