//! Read access to the local copy of an upload while its bytes arrive.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use lockstep_types::{Digest, SharedBytes};
use tokio::sync::mpsc;

use crate::PayloadStore;
use crate::messages::AnnounceUpload;
use crate::relay::StagedUpload;

/// An upload with a label. Its bytes are unverified, and it may never become a payload. The methods
/// return `None` once it has failed or its origin has released it.
pub struct IncomingUpload {
    pub id: u128,
    /// What the origin has passed to [`PayloadStore::stage_upload`].
    pub label: Bytes,
    upload: Weak<StagedUpload>,
}

impl IncomingUpload {
    /// Waits until the upload has `min_bytes` after `offset` or is complete, and returns its size.
    pub async fn wait_for_bytes(&self, offset: u64, min_bytes: u32) -> Option<u64> {
        let file = self.upload.upgrade()?.file.clone();
        file.wait_for_range(offset, min_bytes).await.ok()?;
        Some(file.get_written_bytes())
    }

    /// Also returns `None` until the upload is complete.
    pub fn get_hash(&self) -> Option<Digest> {
        self.upload.upgrade()?.file.get_hash()
    }

    /// `size_bytes` is at most a result of [`Self::wait_for_bytes`].
    pub async fn map_prefix(&self, size_bytes: u64) -> Option<SharedBytes> {
        let file = self.upload.upgrade()?.file.clone();
        file.map_prefix(size_bytes).await.ok()
    }

    pub fn is_released(&self) -> bool {
        self.upload.strong_count() == 0
    }
}

impl PayloadStore {
    /// Returns the later uploads that have a label. It replaces any earlier subscription.
    pub fn subscribe_to_uploads(&self) -> mpsc::UnboundedReceiver<IncomingUpload> {
        let (sender, receiver) = mpsc::unbounded_channel();
        *self.state.upload_subscriber.lock() = Some(sender);
        receiver
    }

    pub(crate) fn notify_subscriber(
        &self,
        announcement: &AnnounceUpload,
        upload: &Arc<StagedUpload>,
    ) {
        if let Some(label) = announcement.label.clone()
            && let Some(subscriber) = &*self.state.upload_subscriber.lock()
        {
            let (id, upload) = (announcement.upload_id, Arc::downgrade(upload));
            subscriber.send(IncomingUpload { id, label, upload }).unwrap_or_default();
        }
    }
}
