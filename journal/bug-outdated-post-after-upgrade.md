# After an upgrade, an outdated `POST` removes a dotted key (open)

**Found by.** An independent model tester of the last fixes.

**How it shows.** On 0.2.0, a document gets a `POST` at version 1, `price.sale` at 5 and the object `price` at 7. After
the upgrade, a repeat of the `POST` removes `price.sale`. With an array at 7, it fails. Release 0.2.0 does neither.

**Cause.** From reading: `version_order.rs` replays the newer writes under the rules of cluster version 3, where an
object replaces every dotted key below it. A parent with a dot, such as `eu.price`, loses keys too. No fix was tried.

**Test.** The two tests `dotted_keys::an_outdated_replacement_*_of_version_2`, expected to fail.
