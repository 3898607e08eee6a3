//! Backups in an S3 bucket.

mod bucket;
mod deletions;
mod locks;
mod store;
mod upload;
mod upload_timeout;

pub use bucket::Bucket;
pub use locks::{WriterLease, has_readers, lock_for_reading};
pub use store::BucketStore;
