//! Inserts writes into the history of one document at their versions.
//!
//! Writes of whole fields commute through the field versions. Dotted keys and filters depend on the
//! state at their version, so a late write repeats the newer ones. If that needs a value that the
//! history lacks, the task fails.
//!
//! # The history
//!
//! | Kept | Limit |
//! | --- | --- |
//! | Past values of a filterable or sortable field | The last two, of up to 256 bytes, since it became filterable or sortable. A larger object keeps 1 KiB of such members. A late write discards the values that newer dotted keys had built on its field |
//! | Versions of a document's writes, and of the filtered `PUT` feeds that named it | Eight of each |
//! | The arrival order of a filter and of writes with its version | Whether it arrived before or after all of them |
//! | Updates of the dotted keys in one object | 256 keys, and six writes of each with the kind of value that they replaced. A late array fails if a newer key would lead through it |
//! | Filters of deletions and full feeds | 4,096 of 4 MiB in total, and 65 versions of each |
//! | A document that a filter has deleted | Its filterable and sortable values: 4 KiB that the filter reads and 4 KiB of others, for the last four such deletions. A newer deletion by id discards them. A late `PUT` that would undo the deletion fails, because the other fields are gone |
//! | A document that a full feed has deleted | 16 KiB of its fields and of the writes that were skipped. A feed with one version omits the oldest fields. Beyond that, no older row restores it |
//!
//! A repeated write looks like a late one, and can fail in the same way. A document that changes while
//! `versionAttribute` is unset restarts from the value of its attribute, and a deletion then sets no
//! floor.
//!
//! # Documents written before 0.3.0
//!
//! Those releases kept one version for each top-level field, one floor, and no history. So two
//! histories that need different results can have left the same bytes: a late `price.gross` below a
//! newer `price.net` must apply, and a repeated one below a newer `price` must not. For a write that is
//! not newer than the last one that such a release applied to its document:
//!
//! | Write | Result |
//! | --- | --- |
//! | A dotted key below a newer parent | The task fails, unless the key is stored as a field of its own, already has that value, or was overwritten after the upgrade |
//! | A filter | It leaves the document alone if the value at the upgrade does not match, and fails its task otherwise |
//! | Any other | As in those releases, a newer dotted key counts as a write of its whole field, and a deletion by filter as one by id. What they make outdated is skipped, and counted in `outdatedDocuments` |

mod below_floor;
mod document;
mod filters;
mod flat_fields;
mod insert;
mod key_log;
mod omissions;
mod repeats;
mod replay;
mod ties;

pub(super) use self::document::{VersionedDocument, create_order_error};
