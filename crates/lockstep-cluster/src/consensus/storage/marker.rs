//! The marker: the term and the last log id that this node has synced, kept outside its data
//! directory until the machine reboots.
//!
//! A restarted process whose disk is at least as new as its marker has forgotten nothing, and is
//! verified at once. A marker must therefore never be older than a reply: it is written after each
//! commit of the log, and removed if that fails or the node is unverified. All methods block.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use lockstep_runtime::{ClusterId, Disk, DiskFile, OpenMode, Runtime};
use lockstep_types::NodeId;
use parking_lot::Mutex;

use crate::consensus::types::{LogId, build_log_id};

/// The boot id, the term, the last entry's term and the next index, followed by their hash.
const CONTENT_BYTES: usize = 40;

/// The promises that a log holds.
#[derive(Clone, Copy)]
pub struct LogPoint {
    pub cluster_id: Option<ClusterId>,
    pub node_id: NodeId,
    pub term: u64,
    pub last_log_id: Option<LogId>,
}

pub struct Marker {
    disk: Arc<dyn Disk>,
    /// `None` disables the marker, so that every start is unverified.
    directory: Option<PathBuf>,
    boot_id: u128,
    is_verified: AtomicBool,
    /// Whether the marker was newer than the disk at startup.
    is_rolled_back: AtomicBool,
    file: Mutex<Option<(PathBuf, Arc<dyn DiskFile>)>>,
}

impl Marker {
    pub fn new(runtime: &Runtime, directory: Option<PathBuf>) -> Self {
        let boot_id = runtime.clock.get_boot_id();
        Self {
            disk: runtime.disk.clone(),
            directory: directory.filter(|_| boot_id.is_some()),
            boot_id: boot_id.unwrap_or_default(),
            is_verified: AtomicBool::new(false),
            is_rolled_back: AtomicBool::new(false),
            file: Mutex::default(),
        }
    }

    pub fn is_verified(&self) -> bool {
        self.is_verified.load(Ordering::SeqCst)
    }

    pub fn is_rolled_back(&self) -> bool {
        self.is_rolled_back.load(Ordering::SeqCst) && !self.is_verified()
    }

    /// Returns whether the node was unverified. Does not block.
    pub fn mark_verified(&self) -> bool {
        !self.is_verified.swap(true, Ordering::SeqCst)
    }

    /// Compares the marker with `stored`, the content of the disk at startup.
    pub fn verify_disk(&self, stored: LogPoint) -> io::Result<()> {
        let Some(path) = self.get_path(stored) else { return Ok(()) };
        let content = match self.disk.read_file(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            result => result.unwrap_or_default(),
        };
        match self.decode_marker(&content) {
            Some((term, last_log_id))
                if stored.term >= term && stored.last_log_id >= last_log_id =>
            {
                let file = self.disk.open_file(&path, OpenMode::OpenOrCreate)?;
                *self.file.lock() = Some((path, file));
                self.mark_verified();
                Ok(())
            }
            marked => {
                self.is_rolled_back.store(marked.is_some(), Ordering::SeqCst);
                self.disk.remove_file_if_present(&path)
            }
        }
    }

    /// Records that `synced` is durable. Fails only if an outdated marker may remain.
    pub fn write_marker(&self, synced: LogPoint) -> io::Result<()> {
        let Some(path) = self.get_path(synced).filter(|_| self.is_verified()) else {
            return Ok(());
        };
        let mut slot = self.file.lock();
        if slot.as_ref().is_none_or(|(open_path, _)| *open_path != path) {
            // No marker of this id exists yet, and a missing marker is safe.
            let Ok(file) = self.disk.open_file(&path, OpenMode::OpenOrCreate) else {
                return Ok(());
            };
            *slot = Some((path.clone(), file));
        }
        let (_, file) = slot.as_ref().expect("the file was just opened");
        if let Err(error) = file.write_all_at(0, &self.encode_marker(synced)) {
            tracing::debug!(%error, path = %path.display(), "cannot write the marker; removing it");
            self.disk.remove_file_if_present(&path)?;
            *slot = None;
        }
        Ok(())
    }

    fn get_path(&self, point: LogPoint) -> Option<PathBuf> {
        let name = format!("{:032x}-{:016x}.marker", point.cluster_id?, point.node_id);
        Some(self.directory.as_ref()?.join(name))
    }

    fn encode_marker(&self, point: LogPoint) -> Vec<u8> {
        let (last_term, next_index) =
            point.last_log_id.map_or((0, 0), |id| (id.leader_id.term, id.index + 1));
        let mut content = self.boot_id.to_le_bytes().to_vec();
        content.extend([point.term, last_term, next_index].into_iter().flat_map(u64::to_le_bytes));
        content.extend(blake3::hash(&content).as_bytes());
        content
    }

    fn decode_marker(&self, bytes: &[u8]) -> Option<(u64, Option<LogId>)> {
        let (content, hash) = bytes.split_at_checked(CONTENT_BYTES)?;
        let fields = content.strip_prefix(&self.boot_id.to_le_bytes())?;
        let &[term, last_term, next_index] = fields.as_chunks().0 else { return None };
        let last_index = u64::from_le_bytes(next_index).checked_sub(1);
        let last_log_id =
            last_index.map(|index| build_log_id(u64::from_le_bytes(last_term), index));
        (blake3::hash(content) == *hash).then_some((u64::from_le_bytes(term), last_log_id))
    }
}

#[cfg(test)]
mod tests {
    use lockstep_runtime::system::create_runtime;

    use super::*;

    fn create_point(node_id: NodeId, term: u64, last_index: u64) -> LogPoint {
        LogPoint {
            cluster_id: Some(1),
            node_id,
            term,
            last_log_id: Some(build_log_id(3, last_index)),
        }
    }

    #[tokio::test]
    async fn disk_must_have_the_marked_term_and_entry_of_its_id() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let (runtime, directory) =
            (create_runtime(listener, None).unwrap(), tempfile::tempdir().unwrap());
        let create_marker = || Marker::new(&runtime, Some(directory.path().to_owned()));
        for (stored, expected) in [
            (create_point(2, 4, 9), (true, false)),
            (create_point(2, 4, 8), (false, true)),
            (create_point(2, 3, 9), (false, true)),
            (create_point(3, 4, 9), (false, false)),
        ] {
            let previous = create_marker();
            assert!(previous.mark_verified() && !previous.mark_verified());
            previous.write_marker(create_point(1, 1, 1)).unwrap();
            previous.write_marker(create_point(2, 4, 9)).unwrap();
            let marker = create_marker();
            marker.verify_disk(stored).unwrap();
            assert_eq!((marker.is_verified(), marker.is_rolled_back()), expected);
        }

        // An unreadable marker that cannot be removed might verify a later start.
        let (marker, point) = (create_marker(), create_point(4, 1, 1));
        std::fs::create_dir(marker.get_path(point).unwrap()).unwrap();
        assert!(marker.verify_disk(point).is_err());
    }
}
