//! What the leader knows of a write set that a submitter has read during the upload.

use super::entry::JobHandle;
use crate::write::upload_write_sets::{RemoteWriteSet, WriteSetSummary};

pub(super) struct UploadedSet {
    pub remote: RemoteWriteSet,
    /// `None` until the submitter has validated the body.
    pub summary: Option<WriteSetSummary>,
    /// Fetches `summary`, and copies the set while its state is `Remote`.
    pub job: JobHandle,
}
