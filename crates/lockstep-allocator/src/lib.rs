//! A per-thread cache of freed blocks in front of the global allocator (journal/allocation.md).
//!
//! mimalloc hands out every free block of a page before it reuses a freed one, so the short-lived blocks
//! of a search would each be a cache miss. Here a thread gets the block of its size class that it freed last.
//!
//! The rules:
//!
//! - A layout that has a size class is always allocated and freed with the layout of that class, on every
//!   thread. So any block of a class can serve any layout of it.
//! - Only a thread that has called [`enable_block_cache`] keeps blocks, and less than 2 MiB of them.

#[cfg(test)]
mod tests;

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ops::RangeInclusive;
use std::ptr::{self, NonNull};

/// The alignment of every size class, and the size of the smallest. A cached block holds a pointer.
const WORD_BYTES: usize = 8;
const MAX_BLOCK_BYTES: usize = 64 << 10;
const CLASS_COUNT: usize = SizeClass::from_size(MAX_BLOCK_BYTES).index + 1;

/// A class caches as many blocks as fit this size, within `BLOCKS_PER_CLASS`.
const BYTES_PER_CLASS: usize = 32 << 10;
const BLOCKS_PER_CLASS: RangeInclusive<usize> = 2..=128;

/// There are four classes for each doubling of the size. mimalloc rounds a size up at least as far, so a
/// class takes no more memory than the size would.
#[derive(Clone, Copy, Debug, PartialEq)]
struct SizeClass {
    index: usize,
    size: usize,
}

impl SizeClass {
    /// `size` is at least 1.
    #[inline]
    const fn from_size(size: usize) -> Self {
        let last_word = (size - 1) / WORD_BYTES;
        let shift = (last_word | 4).ilog2() as usize - 2;
        let top_bits = last_word >> shift;
        Self { index: 4 * shift + top_bits, size: ((top_bits + 1) << shift) * WORD_BYTES }
    }

    #[inline]
    fn from_layout(layout: Layout) -> Option<Self> {
        let has_class =
            (1..=MAX_BLOCK_BYTES).contains(&layout.size()) && layout.align() <= WORD_BYTES;
        has_class.then(|| Self::from_size(layout.size()))
    }

    #[inline]
    fn get_layout(self) -> Layout {
        Layout::from_size_align(self.size, WORD_BYTES).expect("a size class is a valid layout")
    }
}

/// A stack of cached blocks, each of which starts with the pointer to the next.
struct FreeList {
    head: Cell<*mut u8>,
    /// The number of blocks that may still be pushed.
    free_capacity: Cell<usize>,
}

impl FreeList {
    #[inline]
    fn pop_block(&self) -> Option<NonNull<u8>> {
        let block = NonNull::new(self.head.get())?;
        // SAFETY: the list owns `block`, and `try_push_block` has written this pointer.
        self.head.set(unsafe { block.cast().read() });
        self.free_capacity.set(self.free_capacity.get() + 1);
        Some(block)
    }

    /// Returns `false` if the list is full.
    ///
    /// # Safety
    ///
    /// `block` must be an unused allocation with the layout of the list's size class.
    #[inline]
    unsafe fn try_push_block(&self, block: *mut u8) -> bool {
        let Some(free_capacity) = self.free_capacity.get().checked_sub(1) else { return false };
        self.free_capacity.set(free_capacity);
        // SAFETY: every size class has the size and the alignment of a pointer.
        unsafe { block.cast::<*mut u8>().write(self.head.replace(block)) };
        true
    }
}

thread_local! {
    /// Neither initializing nor dropping it runs any code, as an allocator requires.
    static FREE_LISTS: [FreeList; CLASS_COUNT] = const {
        [const { FreeList { head: Cell::new(ptr::null_mut()), free_capacity: Cell::new(0) } }; CLASS_COUNT]
    };
}

/// Makes the calling thread cache the blocks that it frees. They leak if the thread exits before the
/// process does. Each call adds to the capacity, so a thread calls it once.
pub fn enable_block_cache() {
    let mut class = SizeClass::from_size(1);
    while class.size <= MAX_BLOCK_BYTES {
        let capacity = (BYTES_PER_CLASS / class.size)
            .clamp(*BLOCKS_PER_CLASS.start(), *BLOCKS_PER_CLASS.end());
        FREE_LISTS.with(|lists| lists[class.index].free_capacity.set(capacity));
        class = SizeClass::from_size(class.size + 1);
    }
}

/// Serves a thread from its cache where it can, and otherwise from `Inner`.
pub struct CachingAllocator<Inner>(Inner);

impl<Inner> CachingAllocator<Inner> {
    /// # Safety
    ///
    /// A thread has one cache, so it must allocate through only one `CachingAllocator`.
    pub const unsafe fn new(inner: Inner) -> Self {
        Self(inner)
    }
}

// SAFETY: `Inner` allocates and frees every block, with the layout of its size class if it has one. That
// layout fits each layout of the class, and a free list returns a block once for each time it received it.
unsafe impl<Inner: GlobalAlloc> GlobalAlloc for CachingAllocator<Inner> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some(class) = SizeClass::from_layout(layout) else {
            // SAFETY: the caller's guarantees apply.
            return unsafe { self.0.alloc(layout) };
        };
        match FREE_LISTS.with(|lists| lists[class.index].pop_block()) {
            Some(block) => block.as_ptr(),
            // SAFETY: no size class is empty.
            None => unsafe { self.0.alloc(class.get_layout()) },
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's guarantees apply, and a new block has `layout.size()` bytes.
        unsafe {
            if SizeClass::from_layout(layout).is_none() {
                return self.0.alloc_zeroed(layout);
            }
            let block = self.alloc(layout);
            if !block.is_null() {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: `block` is unused, and `Inner` has allocated it with the layout of its class, or else `layout`.
        unsafe {
            let Some(class) = SizeClass::from_layout(layout) else {
                return self.0.dealloc(block, layout);
            };
            if !FREE_LISTS.with(|lists| lists[class.index].try_push_block(block)) {
                self.0.dealloc(block, class.get_layout());
            }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that `new_size` is valid with this alignment, and that `block` has
        // `layout`. The copy stays within both blocks.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            match [layout, new_layout].map(SizeClass::from_layout) {
                [None, None] => self.0.realloc(block, layout, new_size),
                [old_class, new_class] if old_class == new_class => block,
                _ => {
                    let new_block = self.alloc(new_layout);
                    if !new_block.is_null() {
                        new_block.copy_from_nonoverlapping(block, layout.size().min(new_size));
                        self.dealloc(block, layout);
                    }
                    new_block
                }
            }
        }
    }
}
