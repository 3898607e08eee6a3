# An import misses conflicting rows and a wrong primary key

**Found by** an independent model tester of imports and SDKs.

**How it showed.** With `--update`, rows with `"price": {"net": 5}` and `"price.net": 7` for one id are accepted, and the last wins.
`--skip-invalid` lets a repeating `brand_id` become the primary key, and `--dry-run` with another `--primary-key` than the index has reports additions.

**Cause.** Rows were compared by their literal keys. The two checks of the primary key were left to the cluster, which sees neither rejected rows nor a dry run.

**Fix.** A row conflicts with an earlier one whose value it changes or erases, in either notation. The command checks the primary key itself.

**Test.** `a_dotted_key_conflicts_with_an_object_that_changes_or_erases_its_value` and `a_wrong_primary_key_is_refused_before_the_upload`.

**Cost.** One more pass over the rows if the key is inferred and is not `id`.
