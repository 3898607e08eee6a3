//! Decides what the writes to one id do, and orders them under `versionAttribute`.
//!
//! The rules, which docs/documents.md states for users:
//!
//! 1. A document is what applying its writes in version order gives. Of equal versions, the later
//!    arrival wins. An index without the setting gives every write the same version.
//! 2. Each top-level field has a version, and each id a *floor* below which no write applies. A
//!    replacement or a deletion sets the floor. That is enough for writes of whole fields.
//! 3. A dotted key or a filter depends on the state at its version, so a document also has a bounded
//!    *history*, and the index keeps the filters of its deletions and full feeds.
//! 4. If the result needs what the history lacks, the task fails and changes nothing.
//! 5. The state digest covers all of that. A changed result needs a flag in `TaskRules`.
//!
//! | Module | Scope |
//! | --- | --- |
//! | `resolve`, `write` | One id. [`WriteRules::resolve_write`] is the entry point, and is pure |
//! | `editor`, `order`, `past_state` | One document: its fields, its late writes and its past values |
//! | `task`, `filter_floors` | What one task reads from and adds to the state of the whole index |
//! | `index`, `transfer` | That state when the rules or the settings change, and in `restore-index` |
//! | `stored` | The encodings |

mod editor;
mod filter_floors;
mod index;
mod order;
mod past_state;
mod resolve;
mod stored;
mod task;
mod transfer;
mod write;

pub(crate) use self::editor::create_case_error;
pub(crate) use self::filter_floors::{PendingState, list_filter_paths};
pub(crate) use self::index::{
    change_version_settings, clear_versions, find_oldest_version, retain_floors,
    select_version_rules,
};
pub(crate) use self::past_state::PastState;
pub use self::stored::validate_version;
pub(crate) use self::stored::{
    FloorCondition, TaskTime, VersionKind, VersionState, WriteVersion, parse_version, read_version,
};
pub(crate) use self::task::{RowVersions, TaskFilters, TaskVersions};
pub(crate) use self::transfer::restore_versions;
pub(crate) use self::write::{Decision, StoredDocument, WriteResult, WriteRules};
