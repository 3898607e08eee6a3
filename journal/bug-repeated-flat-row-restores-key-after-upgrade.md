# After an upgrade, a repeated `POST` restored a removed dotted key

**Found by** an independent model tester of the version fixes.

**How it showed.** 0.2.0 stored a `POST` with `price.sale` at version 1, an object `price` with `sale` at 2, and one without it at 3. After the upgrade, a repeat of the `POST` restored `price.sale`. Below a deletion by that key, which had matched nothing, it deleted the document.

**Cause.** An object of cluster version 2 removes only the dotted keys whose paths it has, and the object of version 2 is no longer known.

**Fix.** A replacement at the floor whose fields agree with the stored ones is a repeat. If cluster version 2 may have applied it, its dotted keys that are absent beside a newer parent stay absent (`version_order/repeats.rs`). That parent may also be a scalar or an array.

**Test.** `a_repeated_flat_row_restores_no_key_that_version_2_has_removed`.

**Cost.** One pass over such a row. A different `POST` with the same version that only adds such a key cannot be distinguished from a repeat, so its key counts as outdated.

**Open.** Another model tester found two cases, for which no fix has been tried. A repeated `PUT` of the dotted key still
restores it, and a newer filter then deletes the document (`a_repeated_update_deletes_no_document_of_version_2`). And the cost
above loses a column that 0.2.0 stores (`a_replacement_at_its_own_version_adds_a_dotted_key_below_a_scalar_of_version_2`).
The fix stays, because its bug deleted a document after a plain repeat.
