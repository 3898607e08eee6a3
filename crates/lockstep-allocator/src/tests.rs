use std::alloc::System;
use std::collections::HashMap;
use std::sync::Mutex;
use std::{slice, thread};

use rand::prelude::*;

use super::*;

/// Records the layout of each allocated block by its address.
#[derive(Default)]
struct CheckedAllocator(Mutex<HashMap<usize, Layout>>);

// SAFETY: `System` does the work.
unsafe impl GlobalAlloc for CheckedAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's guarantees apply.
        let block = unsafe { System.alloc(layout) };
        self.0.lock().unwrap().insert(block.addr(), layout);
        block
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        assert_eq!(self.0.lock().unwrap().remove(&block.addr()), Some(layout));
        // SAFETY: the caller's guarantees apply.
        unsafe { System.dealloc(block, layout) }
    }
}

/// An allocation in which every byte equals `fill_byte`.
struct Block {
    pointer: *mut u8,
    layout: Layout,
    fill_byte: u8,
}

// SAFETY: a `Block` owns its allocation.
unsafe impl Send for Block {}

/// Tests allocate only within `run_thread`, so that no cache outlives its allocator.
struct Fixture {
    allocator: CachingAllocator<CheckedAllocator>,
    blocks: Vec<Block>,
}

impl Fixture {
    fn new() -> Self {
        // SAFETY: each thread of `run_thread` uses only this instance.
        let allocator = unsafe { CachingAllocator::new(CheckedAllocator::default()) };
        Self { allocator, blocks: Vec::new() }
    }

    fn run_thread(&mut self, has_cache: bool, work: impl FnOnce(&mut Self) + Send) {
        thread::scope(|scope| {
            scope.spawn(|| {
                has_cache.then(enable_block_cache);
                work(self)
            });
        });
    }

    fn count_inner_bytes(&self) -> usize {
        self.allocator.0.0.lock().unwrap().values().map(Layout::size).sum()
    }

    /// Checks the first `kept_length` bytes of `block` against `kept_byte`, and fills it.
    fn add_block(&mut self, block: Block, kept_length: usize, kept_byte: u8) {
        let inner_layout = self.allocator.0.0.lock().unwrap()[&block.pointer.addr()];
        assert!(inner_layout.size() >= block.layout.size());
        assert!(inner_layout.align() >= block.layout.align());
        assert!(self.blocks.iter().all(|other| other.pointer != block.pointer));
        // SAFETY: the allocation has `block.layout`, and its first `kept_length` bytes are initialized.
        unsafe {
            assert!(
                slice::from_raw_parts(block.pointer, kept_length) == vec![kept_byte; kept_length]
            );
            block.pointer.write_bytes(block.fill_byte, block.layout.size());
        }
        self.blocks.push(block);
    }

    fn allocate_block(&mut self, layout: Layout, fill_byte: u8) {
        // SAFETY: no test uses an empty layout.
        let pointer = unsafe { self.allocator.alloc_zeroed(layout) };
        self.add_block(Block { pointer, layout, fill_byte }, layout.size(), 0);
    }

    fn resize_block(&mut self, index: usize, new_size: usize) {
        let Block { pointer, layout, fill_byte } = self.blocks.swap_remove(index);
        let new_layout = Layout::from_size_align(new_size, layout.align()).unwrap();
        // SAFETY: `pointer` has `layout`, and `new_layout` is valid.
        let pointer = unsafe { self.allocator.realloc(pointer, layout, new_size) };
        let block = Block { pointer, layout: new_layout, fill_byte };
        self.add_block(block, layout.size().min(new_size), fill_byte);
    }

    fn free_block(&mut self, index: usize) {
        let Block { pointer, layout, fill_byte } = self.blocks.swap_remove(index);
        // SAFETY: `pointer` has `layout`, and is initialized.
        unsafe {
            assert!(
                slice::from_raw_parts(pointer, layout.size()) == vec![fill_byte; layout.size()]
            );
            self.allocator.dealloc(pointer, layout);
        }
    }

    fn free_all_blocks(&mut self) {
        (0..self.blocks.len()).rev().for_each(|index| self.free_block(index));
    }
}

#[test]
fn each_size_has_the_smallest_class_that_fits_it() {
    let mut expected = SizeClass { index: 0, size: WORD_BYTES };
    for size in 1..=MAX_BLOCK_BYTES {
        let class = SizeClass::from_size(size);
        if size > expected.size {
            expected = SizeClass { index: expected.index + 1, size: class.size };
            assert!((size..size + WORD_BYTES.max(size / 4)).contains(&class.size), "size {size}");
        }
        assert_eq!(class, expected, "size {size}");
    }
    assert_eq!(expected, SizeClass { index: CLASS_COUNT - 1, size: MAX_BLOCK_BYTES });
}

#[test]
fn blocks_keep_their_content_across_threads_with_and_without_a_cache() {
    let (mut fixture, mut random) = (Fixture::new(), StdRng::seed_from_u64(1));
    for has_cache in [true, false, true, true, false] {
        fixture.run_thread(has_cache, |fixture| {
            for _ in 0..5000 {
                let max_size = 4 << random.random_range(0..=MAX_BLOCK_BYTES.ilog2());
                let size = random.random_range(1..=max_size);
                let index = random.random_range(0..500);
                if index >= fixture.blocks.len() {
                    let layout = Layout::from_size_align(size, 1 << random.random_range(0..6));
                    fixture.allocate_block(layout.unwrap(), random.random());
                } else if random.random() {
                    fixture.resize_block(index, size);
                } else {
                    fixture.free_block(index);
                }
            }
        });
    }
    fixture.run_thread(false, Fixture::free_all_blocks);
}

#[test]
fn a_thread_gets_the_block_that_it_freed_last() {
    Fixture::new().run_thread(true, |fixture| {
        (0..3).for_each(|_| fixture.allocate_block(Layout::new::<[u8; 100]>(), 1));
        let (expected_pointer, expected_bytes) =
            (fixture.blocks[0].pointer, fixture.count_inner_bytes());
        fixture.free_all_blocks();
        fixture.allocate_block(Layout::new::<[u32; 26]>(), 2);
        assert_eq!(fixture.blocks[0].pointer, expected_pointer);
        assert_eq!(fixture.count_inner_bytes(), expected_bytes);
    });
}

#[test]
fn a_thread_keeps_less_than_2_mib_with_a_cache_and_nothing_without() {
    for (has_cache, expected_bytes) in [(true, 1 << 20..2 << 20), (false, 0..1)] {
        let mut fixture = Fixture::new();
        fixture.run_thread(has_cache, |fixture| {
            let mut size = 1;
            while size < 2 * MAX_BLOCK_BYTES {
                let layout = Layout::array::<u8>(size).unwrap();
                (0..=*BLOCKS_PER_CLASS.end()).for_each(|_| fixture.allocate_block(layout, 1));
                fixture.free_all_blocks();
                size = SizeClass::from_size(size).size + 1;
            }
        });
        let byte_count = fixture.count_inner_bytes();
        assert!(expected_bytes.contains(&byte_count), "{byte_count} bytes");
    }
}
