//! Maps of files that are unmapped in short steps.
//!
//! `munmap` holds the lock of the address space while it clears the page tables, about 60 ms of CPU
//! time for each gigabyte of small pages. Until then no thread can start or map a file, and the
//! caller may be a thread of low priority (journal/bugs/unmapping-stalls-node.md).

use std::ops::{Deref, DerefMut};

/// Clearing the page tables of this many bytes takes about 0.25 ms.
const RELEASE_STEP_BYTES: usize = 4 << 20;

/// Clears the page tables of `Map` in steps before it drops it.
pub(super) struct FileMap<Map: Deref<Target = [u8]>>(Map);

impl<Map: Deref<Target = [u8]>> FileMap<Map> {
    /// # Safety
    ///
    /// `map` must be a whole shared map of a file, whose content `MADV_DONTNEED` does not change.
    pub unsafe fn new(map: Map) -> Self {
        Self(map)
    }
}

impl<Map: Deref<Target = [u8]>> Deref for FileMap<Map> {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl<Map: DerefMut<Target = [u8]>> DerefMut for FileMap<Map> {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.0
    }
}

impl<Map: Deref<Target = [u8]>> AsRef<[u8]> for FileMap<Map> {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl<Map: Deref<Target = [u8]>> Drop for FileMap<Map> {
    fn drop(&mut self) {
        for step in self.0.chunks_exact(RELEASE_STEP_BYTES) {
            // SAFETY: `step` is a page-aligned part of a shared map, which nothing reads again. After
            // a failure, `munmap` clears it.
            unsafe {
                libc::madvise(step.as_ptr().cast_mut().cast(), step.len(), libc::MADV_DONTNEED)
            };
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::cell::Cell;
    use std::fs::File;
    use std::os::unix::fs::FileExt;

    use memmap2::MmapMut;

    use super::*;

    /// Counts the pages of `bytes` that have an entry in the page tables.
    fn count_mapped_pages(bytes: &[u8]) -> usize {
        // SAFETY: the call takes no pointer.
        let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize;
        let mut entries = vec![0; bytes.len() / page_bytes * 8];
        let offset = (bytes.as_ptr().addr() / page_bytes * 8) as u64;
        File::open("/proc/self/pagemap").unwrap().read_exact_at(&mut entries, offset).unwrap();
        entries.as_chunks().0.iter().filter(|&&entry| u64::from_ne_bytes(entry) >> 63 == 1).count()
    }

    /// Records the number of pages that `munmap` has to clear.
    struct ObservedMap<'a>(MmapMut, &'a Cell<Option<usize>>);

    impl Deref for ObservedMap<'_> {
        type Target = [u8];

        fn deref(&self) -> &[u8] {
            &self.0
        }
    }

    impl Drop for ObservedMap<'_> {
        fn drop(&mut self) {
            self.1.set(Some(count_mapped_pages(&self.0)));
        }
    }

    #[test]
    fn no_page_is_left_to_munmap_and_the_file_keeps_its_content() {
        let (file, page_count) = (tempfile::tempfile().unwrap(), Cell::new(None));
        file.set_len(3 * RELEASE_STEP_BYTES as u64).unwrap();
        // SAFETY: no other handle of the file exists.
        let mut map = unsafe { MmapMut::map_mut(&file) }.unwrap();
        map.fill(7);
        assert!(count_mapped_pages(&map) > 0);
        // SAFETY: `map_mut` has mapped the whole file as shared.
        drop(unsafe { FileMap::new(ObservedMap(map, &page_count)) });
        assert_eq!(page_count.get(), Some(0));
        let mut content = vec![0; 3 * RELEASE_STEP_BYTES];
        file.read_exact_at(&mut content, 0).unwrap();
        assert!(content.iter().all(|&byte| byte == 7));
    }
}
