//! A per-thread stack of free blocks in front of another allocator.
//!
//! mimalloc hands out every free block of a page before it reuses one, so most small allocations
//! miss the CPU cache. A search makes hundreds. The block that was freed last is still cached
//! (journal/allocation.md).

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;

use mimalloc::MiMalloc;

const BLOCK_ALIGNMENT: usize = 16;
const MAX_BLOCK_BYTES: usize = 32 << 10;
/// Sizes are multiples of 16 up to 128, and then have 4 steps per doubling, as in mimalloc.
const SIZE_CLASS_COUNT: usize = 40;
/// A stack accepts no block once it holds this many bytes.
const MAX_STACK_BYTES: usize = 32 << 10;
const MAX_STACK_LENGTH: usize = 63;

#[derive(Clone, Copy, PartialEq, Eq)]
struct SizeClass(usize);

impl SizeClass {
    /// Returns `None` if blocks of `layout` are not cached.
    #[inline(always)]
    fn from_layout(layout: Layout) -> Option<Self> {
        let last_offset = layout.size().wrapping_sub(1);
        (last_offset < MAX_BLOCK_BYTES && layout.align() <= BLOCK_ALIGNMENT).then(|| {
            let shift = (last_offset | 64).ilog2() as usize - 2;
            Self((shift - 4) * 4 + (last_offset >> shift))
        })
    }

    #[inline(always)]
    fn get_layout(self) -> Layout {
        let shift = (self.0 / 4).max(1) + 3;
        let size = (self.0 + 1 - (shift - 4) * 4) << shift;
        // SAFETY: the alignment is a power of two, and `size` is at most `MAX_BLOCK_BYTES`.
        unsafe { Layout::from_size_align_unchecked(size, BLOCK_ALIGNMENT) }
    }
}

/// An array, because following links would read blocks that are no longer in the CPU cache.
struct FreeStack {
    length: Cell<usize>,
    blocks: [Cell<*mut u8>; MAX_STACK_LENGTH],
}

impl FreeStack {
    const fn new() -> Self {
        Self { length: Cell::new(0), blocks: [const { Cell::new(ptr::null_mut()) }; _] }
    }
}

struct ThreadCache([FreeStack; SIZE_CLASS_COUNT]);

impl ThreadCache {
    #[inline(always)]
    fn pop_block(&self, class: SizeClass) -> Option<*mut u8> {
        let FreeStack { length, blocks } = &self.0[class.0];
        let block = blocks.get(length.get().wrapping_sub(1))?.get();
        length.set(length.get() - 1);
        Some(block)
    }

    /// Returns whether the stack took `block`.
    ///
    /// # Safety
    ///
    /// `block` is an unused allocation of mimalloc with the layout of `class`.
    #[inline(always)]
    unsafe fn push_block(&self, class: SizeClass, block: *mut u8) -> bool {
        let FreeStack { length, blocks } = &self.0[class.0];
        let has_capacity = length.get() < MAX_STACK_LENGTH
            && length.get() * class.get_layout().size() < MAX_STACK_BYTES;
        if has_capacity {
            blocks[length.replace(length.get() + 1)].set(block);
        }
        has_capacity
    }
}

impl Drop for ThreadCache {
    fn drop(&mut self) {
        for class in (0..SIZE_CLASS_COUNT).map(SizeClass) {
            while let Some(block) = self.pop_block(class) {
                // SAFETY: mimalloc allocated the block with this layout.
                unsafe { MiMalloc.dealloc(block, class.get_layout()) };
            }
        }
    }
}

thread_local!(static THREAD_CACHE: ThreadCache = const {
    ThreadCache([const { FreeStack::new() }; _])
});

/// mimalloc, with at most 1.5 MiB of recently freed blocks kept for each thread.
pub struct CachingAllocator;

// SAFETY: a block of a size class always has that class's layout in mimalloc, which covers the
// caller's layout, and any other block is passed through. No path unwinds. A thread's first access
// to `THREAD_CACHE` registers its destructor, which can allocate. That allocation uses the C
// library's `calloc`, so it does not re-enter this allocator.
unsafe impl GlobalAlloc for CachingAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = SizeClass::from_layout(layout);
        let cached =
            class.and_then(|class| THREAD_CACHE.try_with(|cache| cache.pop_block(class)).ok()?);
        cached.unwrap_or_else(|| unsafe {
            MiMalloc.alloc(class.map_or(layout, SizeClass::get_layout))
        })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let Some(class) = SizeClass::from_layout(layout) else {
            return unsafe { MiMalloc.dealloc(block, layout) };
        };
        if THREAD_CACHE.try_with(|cache| unsafe { cache.push_block(class, block) }) != Ok(true) {
            unsafe { MiMalloc.dealloc(block, class.get_layout()) };
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        if SizeClass::from_layout(layout).is_none() {
            return unsafe { MiMalloc.alloc_zeroed(layout) };
        }
        let block = unsafe { self.alloc(layout) };
        if !block.is_null() {
            unsafe { block.write_bytes(0, layout.size()) };
        }
        block
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        let new_layout = unsafe { Layout::from_size_align_unchecked(new_size, layout.align()) };
        match [layout, new_layout].map(SizeClass::from_layout) {
            [None, None] => unsafe { MiMalloc.realloc(block, layout, new_size) },
            [class, new_class] if class == new_class => block,
            _ => unsafe {
                let new_block = self.alloc(new_layout);
                if !new_block.is_null() {
                    new_block.copy_from_nonoverlapping(block, layout.size().min(new_size));
                    self.dealloc(block, layout);
                }
                new_block
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[global_allocator]
    static ALLOCATOR: CachingAllocator = CachingAllocator;

    #[test]
    fn every_size_gets_the_smallest_class_that_holds_it() {
        let get_class = |size| SizeClass::from_layout(Layout::array::<u8>(size).unwrap());
        for size in 1..=MAX_BLOCK_BYTES {
            let class = get_class(size).unwrap();
            assert!(class.0 < SIZE_CLASS_COUNT && class.get_layout().size() >= size);
            assert!(class.0 == 0 || SizeClass(class.0 - 1).get_layout().size() < size);
        }
        assert!(get_class(MAX_BLOCK_BYTES + 1).is_none());
    }

    #[test]
    fn reused_and_resized_blocks_have_the_expected_content() {
        for size in (1..3 * MAX_BLOCK_BYTES).step_by(97) {
            let mut bytes = vec![0_u8; size];
            assert!(bytes.iter().all(|&byte| byte == 0));
            bytes.fill(1);
            bytes.reserve_exact(size / 2);
            bytes.truncate(size / 2);
            bytes.shrink_to_fit();
            assert_eq!(bytes, vec![1; size / 2]);
        }
    }

    #[test]
    fn blocks_of_other_threads_fill_a_stack_only_to_its_limit() {
        let allocate_blocks = || Vec::from_iter((0..10_000).map(|_| Box::new([1_u8; 64])));
        drop(std::hint::black_box(std::thread::spawn(allocate_blocks).join().unwrap()));
        let class = SizeClass::from_layout(Layout::new::<[u8; 64]>()).unwrap();
        assert_eq!(THREAD_CACHE.with(|cache| cache.0[class.0].length.get()), MAX_STACK_LENGTH);
    }
}
