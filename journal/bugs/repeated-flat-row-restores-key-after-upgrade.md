# After an upgrade, a repeated `POST` restored a removed dotted key

**Found by** an independent model tester of the version fixes.

**How it showed.** 0.2.0 stored a `POST` with `price.sale` at version 1, an object `price` with `sale` at 2, and one without it at 3. After the upgrade, a repeat of the `POST` restored `price.sale`. Below a deletion by that key, which had matched nothing, it deleted the document.

**Cause.** An object of cluster version 2 removes only the dotted keys whose paths it has, and the object of version 2 is no longer known.

**Fix.** A replacement at the floor whose fields agree with the stored ones is a repeat. If cluster version 2 may have applied it, its dotted keys that are absent beside a newer parent stay absent (`version_order/repeats.rs`). That parent may also be `null` or an array, unless the row has it as a column.

**Test.** `a_repeated_flat_row_restores_no_key_that_version_2_has_removed`.

**Cost.** One pass over such a row. A different `POST` with the same version that only adds such a key cannot be distinguished from a repeat, so its key counts as outdated.

## The first fix lost new columns (partly open)

**Found by** another model tester.

**How it showed.** An export gained the column `size.eu` without new versions. Where 0.2.0 had stored a newer `size`, the `POST` counted as a repeat and lost that column. 0.2.0 stores it.

**Fix.** The key applies if the newer parent is a scalar other than `null`, or if the row has the parent as a column and neither value is an object. Both indicate a flat table. If the key would make a newer filter delete the document, [the task fails](repeated-dotted-key-returns-after-upgrade.md).

**Tests.** `a_replacement_at_its_own_version_adds_a_dotted_key_below_a_scalar_of_version_2`, `a_repeated_flat_row_deletes_no_document_of_version_2`.

**Cost, and what stays open.** A repeat and a new column meet equal states, so this rule only selects the likelier history. Failing both would refuse every export that gains such a column, which 0.2.0 handles correctly. Each side keeps a test that is expected to fail:

- `a_repeated_flat_row_restores_no_key_beside_a_scalar_of_version_2`: the field was flat, then an object, then flat again. 0.2.0 also restores the key; the first fix did not.
- `a_replacement_without_the_parent_adds_a_dotted_key_below_null_of_version_2`: the new column is still lost if its row lacks the parent, and that is `null` or an array.

**After the last fix.** An independent model tester showed on real processes that a later filter deletes the document
through a key that a repeated `POST` has restored, as in 0.2.0. The fix stays, because the losses that it ends need
shorter histories. The tester also found needless failures: a late `p.a` fails below a filter that reads it, although
0.2.0 never stored `p` (`list_ambiguous_keys`), or although the filter matches without it. No fix has been tried. It
judged the changed model stricter on stored keys, but weaker on failures below an old array.
