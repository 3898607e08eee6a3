# One undo log orders dotted keys and their parents

**Problem.** Three mechanisms ordered a late write among dotted keys: a list of the keys written into a top-level object, a record of the last replaced top-level object, and a check for newer arrays. Seven known issues lay between them: nested objects, arrays, equal versions, and data of cluster version 2.

**Rule.** A late write undoes the newer writes to its top-level names, applies, and applies them again with the code for ordinary updates (`version_order/replay.rs`). An undo needs only the kind of the replaced value, because the same write replaces the placeholder again. A write is logged only if the stored field does not imply it (`key_log.rs`), so scalars, whole objects and arrays that keep their paths add nothing.

| The log lacks | A task fails if |
| --- | --- |
| Older writes of a key: a gap | A dotted key enters an object that one of them may have replaced |
| An array before the last five with different paths | A dotted key precedes it |
| The writes of over 256 keys | Any write to that name precedes them, as before |

A late array also fails if a newer dotted key would then lead through it, unless a write in a gap may have replaced the array. That error is now `invalid_document_version`.

**Cluster version 2** left no log, and its parents removed fewer keys. Up to the newest version that it stored in a document, a dotted key that has outlasted a parent stays where it is, and a gap fails no task.

**Not built.** Replaying forward from a copy of the last whole object is simpler, but a price list with `product.price` would then store every `product` twice.

**Mistakes that the models found.** The keys that an array removes must be restored by its undo. A dropped write must hand its old kind to the next one, unless only one of them was nested. Leaving the kept keys of cluster version 2 out of the replay reordered the writes below them; they are now replayed, and only exempt from removal. A replaced object is always logged, since its key may stand beside an object with the same path. A flag for each field missed an object that cluster version 2 had already replaced with `null`. The check of gaps missed [a path that is stored twice](bugs/late-key-below-duplicate-path.md).

**Limits.** About one in 3,000 seeds of the upgrade model fails beyond seed 14,000, with three levels of keys: an older write adds the object that absorbs a newer key in version order, or a repeated row leads through an array, as it would without versions.

**Tests.** `dotted_keys/seeded.rs` compares three levels of keys and eleven values with an index without versions: shuffled, with equal versions, with filters, and in one payload. It leaves out a write after which version order itself leads through an array. A fifth model begins in cluster version 2. `the_history_of_frequently_updated_keys_does_not_grow` bounds the log.

**Cost.** A dotted key that is updated repeatedly has three entries instead of one, and at most six. Only the last has its value. A `PUT` that changes an array of objects lists the paths of both arrays. [Wide lists](bugs/wide-price-list-history-size.md) and [late rows](bugs/late-rows-replay-siblings.md) were measured later. The unreleased stamp format of cluster version 3 changes.
