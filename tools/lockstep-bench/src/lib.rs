//! The reference workload, and an open-loop load driver that checks every answer against a model.

pub mod audit;
pub mod capacity;
pub mod check;
pub mod compare;
pub mod driver;
pub mod event_log;
pub mod load;
pub mod local_cluster;
pub mod model;
pub mod opensearch;
pub mod price_lists;
pub mod relevance;
pub mod report;
pub mod small_writes;
pub mod soak;
pub mod stress;
pub mod target;
pub mod tenants;
pub mod workload;
