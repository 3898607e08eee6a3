//! Read leases. A batch finishes only when every holder of a lease has published it, so a holder
//! answers searches without asking anyone (P5).

mod finisher;
mod freshness;
mod holder;
mod messages;
mod table;

pub(crate) use finisher::BatchFinisher;
pub use freshness::Freshness;
pub use holder::LeaseHolder;
