//! Builds the shards of a text section in parallel, and writes them in order.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;

use super::section::{Footer, SHARD_COUNT, SectionTables, Shard, get_namespace};
use super::title_lengths::add_titles;
use crate::analysis::Namespace;
use crate::parallel::map_in_parallel;

/// Offsets within a shard have 31 bits.
const MAX_SHARD_PART_BYTES: usize = 1 << 31;

/// Shards are built at the same time while they need at most this much heap together.
pub(super) const WINDOW_HEAP_BYTES: u64 = 640 << 20;

/// Smaller sections are written on the calling thread.
const MIN_PARALLEL_DOCUMENT_COUNT: u32 = 500;

/// `None` for a shard without terms.
type BuiltShard = Option<Shard<Vec<u8>>>;

/// Divides ascending shard numbers, each with the heap that it needs, into windows.
fn group_windows(shards: impl IntoIterator<Item = (usize, u64)>) -> Vec<Vec<usize>> {
    let (mut windows, mut free_bytes) = (Vec::<Vec<usize>>::new(), 0);
    for (number, heap_bytes) in shards {
        match windows.last_mut().filter(|_| heap_bytes <= free_bytes) {
            Some(window) => window.push(number),
            None => {
                windows.push(vec![number]);
                free_bytes = WINDOW_HEAP_BYTES;
            }
        }
        free_bytes = free_bytes.saturating_sub(heap_bytes);
    }
    windows
}

struct ShardSink<'a> {
    output: &'a mut (dyn Write + Send),
    length: usize,
    footer: Footer<&'a SectionTables>,
    title_lengths: Vec<u8>,
}

impl ShardSink<'_> {
    /// Returns the offset of `part`.
    fn write_part(&mut self, part: Vec<u8>) -> io::Result<usize> {
        if part.len() >= MAX_SHARD_PART_BYTES {
            return Err(io::Error::other(format!(
                "text shard part of {} bytes exceeds the limit of {MAX_SHARD_PART_BYTES}",
                part.len()
            )));
        }
        self.output.write_all(&part)?;
        self.length += part.len();
        Ok(self.length - part.len())
    }

    fn write_shard(&mut self, number: usize, shard: BuiltShard) -> io::Result<()> {
        let Some(shard) = shard else { return Ok(()) };
        if get_namespace(number) == Namespace::Titles {
            add_titles(self.footer.tables, &shard, &mut self.title_lengths);
        }
        let offsets = Shard {
            root: shard.root,
            word_filter: self.write_part(shard.word_filter)?,
            dictionary: self.write_part(shard.dictionary)?,
            inline: self.write_part(shard.inline)?,
            inline_positions: self.write_part(shard.inline_positions)?,
            position_bits: shard.position_bits,
            covers: self.write_part(shard.covers)?,
            descriptors: self.write_part(shard.descriptors)?,
            bodies: self.write_part(shard.bodies)?,
        };
        u32::try_from(offsets.bodies - offsets.word_filter)
            .map_err(|_| io::Error::other(format!("text shard {number} exceeds 4 GiB")))?;
        self.footer.shards.push((number as u16, offsets));
        Ok(())
    }

    /// Starts the shards `numbers` in order. A thread that finishes one also writes those that are
    /// next, so that the memory of early shards serves later ones.
    fn write_window(
        &mut self,
        numbers: &[usize],
        build_shard: impl Fn(usize) -> BuiltShard + Sync,
    ) -> io::Result<()> {
        let (next_index, built) = (AtomicUsize::new(0), Mutex::new(BTreeMap::new()));
        let state = Mutex::new((self, numbers));
        let write_built_shards = || {
            // No thread waits for another, which may be of lower priority.
            let Some(mut state) = state.try_lock() else { return Ok(()) };
            let (sink, unwritten) = &mut *state;
            let take_shard = |number| built.lock().remove_entry(number);
            while let Some((number, shard)) = unwritten.first().and_then(take_shard) {
                // After an error no shard is next.
                let rest = &std::mem::take(unwritten)[1..];
                sink.write_shard(number, shard)
                    .inspect_err(|_| next_index.store(numbers.len(), Relaxed))?;
                *unwritten = rest;
            }
            io::Result::Ok(())
        };
        map_in_parallel(vec![(); numbers.len()], |()| {
            let Some(&number) = numbers.get(next_index.fetch_add(1, Relaxed)) else {
                return Ok(());
            };
            let shard = build_shard(number);
            built.lock().insert(number, shard);
            write_built_shards()
        })?;
        write_built_shards()
    }
}

/// Writes a section on the current rayon pool. `shards` are ascending shard numbers, each with the
/// heap that building it takes.
pub(super) fn write_section(
    tables: &SectionTables,
    shards: impl IntoIterator<Item = (usize, u64)>,
    build_shard: impl Fn(usize) -> BuiltShard + Sync,
    output: &mut (dyn Write + Send),
) -> io::Result<()> {
    let footer = Footer { tables, shards: Vec::new(), title_lengths: 0 };
    let title_lengths = vec![0; tables.document_count.div_ceil(2) as usize];
    let mut sink = ShardSink { output, length: 0, footer, title_lengths };
    let max_length =
        if tables.document_count < MIN_PARALLEL_DOCUMENT_COUNT { 1 } else { SHARD_COUNT };
    for window in group_windows(shards).iter().flat_map(|window| window.chunks(max_length)) {
        match *window {
            [number] => sink.write_shard(number, build_shard(number))?,
            _ => sink.write_window(window, &build_shard)?,
        }
    }
    let title_lengths = std::mem::take(&mut sink.title_lengths);
    sink.footer.title_lengths = sink.write_part(title_lengths)?;
    let footer = postcard::to_stdvec(&sink.footer).map_err(io::Error::other)?;
    sink.output.write_all(&footer)?;
    sink.output.write_all(&(footer.len() as u32).to_le_bytes())
}
