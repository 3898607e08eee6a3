//! Read leases, which let a replica answer searches without asking anyone (P5).
//!
//! A batch finishes only when every lease holder has published it, has promised to *hold* its
//! searches until it has, has released its lease, or has let it expire.
//!
//! Leases and reports belong to a *session*: one replica between two moments at which its
//! published version may have gone backward (a restart or a restore). A delayed report can
//! therefore never vouch for a version that the replica no longer publishes.
//!
//! | Side | With I/O | Pure |
//! | --- | --- | --- |
//! | Replica | `holder` | `freshness` |
//! | Leader | `finisher` | `table`, `shard_tables`, `agreement`, `lag`, `members` |

mod agreement;
mod finisher;
mod freshness;
mod holder;
mod lag;
mod members;
mod messages;
mod shard_tables;
mod table;

pub(crate) use finisher::BatchFinisher;
pub use freshness::Freshness;
pub(crate) use freshness::LeaseStatus;
pub use holder::LeaseHolder;
