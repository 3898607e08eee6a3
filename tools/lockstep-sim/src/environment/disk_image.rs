//! The files and names of a simulated disk, as the process sees them and as of their last sync.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::path::Path;

use super::SeededRandom;

pub(super) const SECTOR_BYTES: usize = 512;

pub(super) type Inode = u64;
/// Name changes that persist together or not at all. `None` removes a name.
pub(super) type NameChange = Vec<(String, Option<Inode>)>;

#[derive(Clone)]
pub(super) enum FileChange {
    Write { offset: usize, bytes: Vec<u8> },
    Resize(usize),
}

impl FileChange {
    pub(super) fn apply_to(&self, content: &mut Vec<u8>) {
        content.resize(self.get_resulting_size(content.len()), 0);
        if let Self::Write { offset, bytes } = self {
            content[*offset..][..bytes.len()].copy_from_slice(bytes);
        }
    }

    pub(super) fn get_resulting_size(&self, size: usize) -> usize {
        match self {
            Self::Write { offset, bytes } => size.max(offset + bytes.len()),
            Self::Resize(size) => *size,
        }
    }

    fn split_into_sectors(self) -> Vec<Self> {
        let Self::Write { offset, bytes } = self else { return vec![self] };
        let end = offset + bytes.len();
        let sectors = (offset / SECTOR_BYTES..end.div_ceil(SECTOR_BYTES)).map(|sector| {
            let start = offset.max(sector * SECTOR_BYTES);
            let end = end.min((sector + 1) * SECTOR_BYTES);
            Self::Write { offset: start, bytes: bytes[start - offset..end - offset].to_vec() }
        });
        sectors.collect()
    }
}

#[derive(Clone, Default)]
pub(super) struct FileData {
    pub(super) content: Vec<u8>,
    pub(super) durable_content: Vec<u8>,
    pub(super) unsynced_changes: Vec<FileChange>,
    /// The indexes of the pages whose reads fail.
    pub(super) bad_page_indexes: std::ops::Range<usize>,
}

impl FileData {
    /// Keeps the changes of the size, and with `random` a subset of the written sectors.
    pub(super) fn drop_unsynced_writes(&mut self, random: Option<&SeededRandom>) {
        let keep_probability = random.map_or(0.0, |random| random.choose_item(&[0.0, 0.5]));
        let changes = self.unsynced_changes.drain(..).flat_map(FileChange::split_into_sectors);
        let kept_changes = changes.filter(|change| {
            matches!(change, FileChange::Resize(_))
                || random.is_some_and(|random| random.sample_bool(keep_probability))
        });
        self.unsynced_changes =
            kept_changes.chain([FileChange::Resize(self.content.len())]).collect();
    }
}

/// The content of a disk and of its page cache.
#[derive(Clone, Default)]
pub struct DiskImage {
    pub(super) directories: BTreeSet<String>,
    pub(super) files: BTreeMap<Inode, FileData>,
    pub(super) names: BTreeMap<String, Inode>,
    pub(super) durable_names: BTreeMap<String, Inode>,
    pub(super) unsynced_name_changes: Vec<NameChange>,
}

impl DiskImage {
    pub fn lose_power(&mut self, random: &SeededRandom) {
        let keep_probability = random.choose_item(&[0.0, 0.0, 0.5, 0.9]);
        for change in std::mem::take(&mut self.unsynced_name_changes) {
            if random.sample_bool(keep_probability) {
                apply_name_change(&mut self.durable_names, &change);
            }
        }
        self.names = self.durable_names.clone();
        let linked_inodes: BTreeSet<_> = self.names.values().collect();
        self.files.retain(|inode, _| linked_inodes.contains(inode));
        for file in self.files.values_mut() {
            for change in file.unsynced_changes.drain(..).flat_map(FileChange::split_into_sectors) {
                if random.sample_bool(keep_probability) {
                    change.apply_to(&mut file.durable_content);
                }
            }
            file.content.clone_from(&file.durable_content);
        }
    }

    /// Replaces everything but the files under `kept_directory` with `image`.
    pub fn restore_image(&mut self, mut image: DiskImage, kept_directory: &str) {
        image.names.retain(|path, _| !path.starts_with(kept_directory));
        for (path, inode) in self.names.iter().filter(|(path, _)| path.starts_with(kept_directory))
        {
            let new_inode = image.files.last_key_value().map_or(0, |(inode, _)| inode + 1);
            image.files.insert(new_inode, self.files[inode].clone());
            image.names.insert(path.clone(), new_inode);
        }
        *self = image;
    }

    /// Durably removes every file that is not under `kept_directory`.
    #[cfg(test)]
    pub fn retain_directory(&mut self, kept_directory: &str) {
        self.names.retain(|path, _| path.starts_with(kept_directory));
        self.durable_names.clone_from(&self.names);
        self.unsynced_name_changes.clear();
    }

    /// Flips a bit of a nonzero byte, since most of a database file is unused, in a file under
    /// `directory`. Returns the file's path.
    pub fn flip_bit(&mut self, directory: &str, random: &SeededRandom) -> Option<String> {
        let paths: Vec<_> = self.list_files(directory).map(|(path, _)| path.to_owned()).collect();
        let path = (!paths.is_empty()).then(|| random.choose_item(&paths))?;
        let file = self.files.get_mut(&self.names[&path])?;
        let offsets: Vec<_> = (0..file.content.len()).filter(|i| file.content[*i] != 0).collect();
        let offset = (!offsets.is_empty()).then(|| random.choose_item(&offsets))?;
        let mask = 1 << random.sample_range(0..8);
        for content in [&mut file.content, &mut file.durable_content] {
            if let Some(byte) = content.get_mut(offset) {
                *byte ^= mask;
            }
        }
        // An unsynced write of this byte must not undo the flip.
        file.unsynced_changes.push(FileChange::Write { offset, bytes: vec![file.content[offset]] });
        Some(path)
    }

    /// Flips a bit of `path` on the device, and not in the page cache.
    #[cfg(test)]
    pub fn flip_durable_bit(&mut self, path: &str) {
        self.files.get_mut(&self.names[path]).expect("it has a name").durable_content[0] ^= 1;
    }

    /// Makes one page of `path` unreadable, or with `None` readable again.
    #[cfg(test)]
    pub fn set_bad_page(&mut self, path: &str, page_index: Option<usize>) {
        self.set_bad_pages(path, page_index.map_or(0..0, |index| index..index + 1));
    }

    #[cfg(test)]
    pub fn set_bad_pages(&mut self, path: &str, indexes: std::ops::Range<usize>) {
        self.files.get_mut(&self.names[path]).expect("it has a name").bad_page_indexes = indexes;
    }

    /// Returns the path and the content of each file under `directory`, at any depth.
    pub fn list_files(&self, directory: &str) -> impl Iterator<Item = (&str, &[u8])> {
        let names = self.names.iter().filter(move |(path, _)| path.starts_with(directory));
        names.map(|(path, inode)| (path.as_str(), self.files[inode].content.as_slice()))
    }

    /// Returns what `path` holds after a power loss that keeps no unsynced operation.
    pub fn get_durable_content(&self, path: &str) -> Option<&[u8]> {
        Some(&self.files[self.durable_names.get(path)?].durable_content)
    }

    pub(super) fn get_inode(&self, path: &Path) -> io::Result<Inode> {
        self.names.get(&convert_path(path)).copied().ok_or(ErrorKind::NotFound.into())
    }

    pub(super) fn change_names(&mut self, change: NameChange) {
        apply_name_change(&mut self.names, &change);
        self.unsynced_name_changes.push(change);
    }

    pub(super) fn add_name(&mut self, path: &Path, inode: Inode) -> io::Result<()> {
        let path = convert_path(path);
        self.check_directory(get_parent(&path))?;
        if self.names.contains_key(&path) {
            return Err(ErrorKind::AlreadyExists.into());
        }
        self.change_names(vec![(path, Some(inode))]);
        Ok(())
    }

    pub(super) fn check_directory(&self, path: &str) -> io::Result<()> {
        if self.directories.contains(path) { Ok(()) } else { Err(ErrorKind::NotFound.into()) }
    }

    pub(super) fn compute_used_bytes(&self) -> u64 {
        let inodes: BTreeSet<_> = self.names.values().collect();
        inodes.into_iter().map(|inode| self.files[inode].content.len() as u64).sum()
    }
}

pub(super) fn apply_name_change(names: &mut BTreeMap<String, Inode>, change: &NameChange) {
    for (path, inode) in change {
        match inode {
            Some(inode) => names.insert(path.clone(), *inode),
            None => names.remove(path),
        };
    }
}

pub(super) fn convert_path(path: &Path) -> String {
    path.to_string_lossy().into_owned()
}

pub(super) fn get_parent(path: &str) -> &str {
    path.rsplit_once('/').map_or("", |(parent, _)| parent)
}
