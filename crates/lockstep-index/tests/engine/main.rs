//! Tests of the index engine through its public interface.

mod bulk;
mod dotted_keys;
mod equivalence;
mod floors;
mod generator;
mod harness;
mod ingestion;
mod integrity;
mod large_documents;
mod late_deletions;
mod logged_deletions;
mod model;
mod operations;
mod page_errors;
mod recovery;
mod refusals;
mod replay_model;
mod settings;
mod shards;
mod substring_filters;
mod supplier_files;
mod version_2_filters;
mod version_order;
mod versions;
mod write_log;
mod writes;
