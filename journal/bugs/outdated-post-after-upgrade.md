# After an upgrade, an outdated `POST` removes a dotted key

**Found by.** An independent model tester of the last fixes.

**How it shows.** On 0.2.0, a document gets a `POST` at version 1, `price.sale` at 5 and the object `price` at 7. After
the upgrade, a repeat of the `POST` removes `price.sale`. With an array at 7, it fails. Release 0.2.0 does neither.

**Cause.** `version_order.rs` replays the newer writes under the rules of cluster version 3, where an
object replaces every dotted key below it. A parent with a dot, such as `eu.price`, loses keys too.

**Fix.** In [the undo log](../dotted-key-undo-log.md), a write that cluster version 2 may have applied neither moves nor removes a dotted key that has outlasted its parent. That includes a repeat of the parent itself.

**Tests.** `dotted_keys::an_outdated_replacement_*_of_version_2`, `a_repeated_write_of_version_2_keeps_the_dotted_keys_beside_its_parent`, and the model `an_outdated_write_changes_no_newer_value_of_a_history_that_begins_in_version_2`.

**Cost.** One version in the stamp of an upgraded document, and one byte in other histories.
