//! Encodes one column.

use croaring::{Bitmap, Portable};

use super::dictionary::{Dictionary, ValueSource};
use super::entries::EntrySource;
use super::{Entries, Output, Scratch};
use crate::columns::layout::{
    BitmapsLayout, ColumnLayout, FIRST_VALUE_CODE, PostingsLayout, QuantileLayout,
};
use crate::columns::rows::{LaneSource, RowTableBuilder};
use crate::parallel::yield_core;

/// A posting is a bitmap from one in this many documents.
const BITMAP_RATIO: u32 = 1024;
const MIN_BITMAP_LENGTH: u32 = 256;
/// Each quantile bitset costs one bit per document. A range bound then visits at most
/// `1 / (2 * QUANTILE_COUNT)` of the postings.
const QUANTILE_COUNT: usize = 8;
/// Below these sizes, a union of postings is as fast as quantile bitsets.
const MIN_QUANTILE_DOCUMENTS: u32 = 1024;
const MIN_QUANTILE_NUMBERS: u32 = 16;
const MIN_QUANTILE_STRINGS: u32 = 4096;

/// A column that still lacks its record.
pub(super) struct EncodedColumn {
    pub start: usize,
    pub layout: ColumnLayout,
    /// The final code of each source code.
    pub code_map: Scratch<u32>,
}

/// Returns `None` for a column without entries. `row_table` comes with the column's path.
pub(super) fn encode_column(
    output: &mut Output,
    source: &(impl EntrySource + ValueSource),
    document_count: u32,
    row_table: Option<(&mut RowTableBuilder, &str)>,
) -> Option<EncodedColumn> {
    let mut entries = Entries::collect(output, source, document_count);
    if entries.row_count == 0 {
        return None;
    }
    let values = Dictionary::new(output, source, entries.get_codes());
    entries.translate_codes(&values.code_map, |left, right| values.is_same_value(left, right));
    let (start, layout) = output.write_column(|output| {
        let dictionary = values.write(output);
        let code_count = FIRST_VALUE_CODE + dictionary.value_count;
        let forward = entries.write_forward(output, code_count);
        let (starts, ordinals) = invert_entries(output, &entries, code_count);
        let postings = write_postings(output, &starts, &ordinals, document_count);
        let has_quantiles = !forward.is_sparse()
            && !forward.is_multi_valued()
            && document_count >= MIN_QUANTILE_DOCUMENTS
            && (dictionary.numeric_count >= MIN_QUANTILE_NUMBERS
                || dictionary.value_count >= MIN_QUANTILE_STRINGS);
        let quantile_count = if has_quantiles { QUANTILE_COUNT } else { 0 };
        let quantiles = write_quantiles(output, &starts, &ordinals, document_count, quantile_count);
        if let Some((row_table, path)) = row_table {
            row_table.add_column(LaneSource {
                path,
                entries: &entries,
                cumulative_counts: &starts,
                numeric_count: dictionary.numeric_count,
                max_tie_count: values.max_tie_count,
            });
        }
        ColumnLayout { document_count, dictionary, forward, postings, quantiles, elements: None }
    });
    Some(EncodedColumn { start, layout, code_map: values.code_map })
}

/// Returns the start of each code's posting and the end of the last, and the postings.
fn invert_entries(
    output: &Output,
    entries: &Entries,
    code_count: u32,
) -> (Scratch<u32>, Scratch<u32>) {
    // `ends[code + 1]` counts the posting, then becomes its start, and then moves to its end.
    let mut starts = output.create_scratch::<u32>(code_count as usize + 1);
    let ends = &mut starts[..];
    entries.get_codes().iter().for_each(|&code| ends[code as usize + 1] += 1);
    ends[1..].iter_mut().fold(0, |start, end| start + std::mem::replace(end, start));
    let mut ordinals = output.create_scratch(entries.get_codes().len());
    let slots = &mut ordinals[..];
    for (ordinal, codes) in entries.iterate_rows() {
        for &code in codes {
            let end = &mut ends[code as usize + 1];
            slots[*end as usize] = ordinal;
            *end += 1;
        }
    }
    (starts, ordinals)
}

fn write_postings(
    output: &mut Output,
    starts: &[u32],
    ordinals: &[u32],
    document_count: u32,
) -> PostingsLayout {
    let min_bitmap_length = (document_count / BITMAP_RATIO).max(MIN_BITMAP_LENGTH) as usize;
    let postings =
        starts.windows(2).map(|bounds| &ordinals[bounds[0] as usize..bounds[1] as usize]);
    let (mut codes, mut counts, mut offsets) =
        (Vec::new(), vec![0], vec![output.get_offset() as u64]);
    for (posting, code) in postings.clone().zip(0_u32..) {
        if posting.len() >= min_bitmap_length {
            yield_core();
            let mut bitmap = Bitmap::of(posting);
            bitmap.run_optimize();
            output.append_bytes(&bitmap.serialize::<Portable>());
            counts.push(counts[codes.len()] + posting.len() as u32);
            codes.push(code);
            offsets.push(output.get_offset() as u64);
        }
    }
    let lists = postings.filter(|posting| posting.len() < min_bitmap_length).flatten();
    PostingsLayout {
        cumulative_counts: output.write_slice(starts),
        lists: output
            .write_packed((document_count - 1).into(), lists.map(|&ordinal| ordinal.into())),
        bitmaps: (!codes.is_empty()).then(|| BitmapsLayout {
            codes: output.write_slice(&codes),
            cumulative_counts: output.write_slice(&counts),
            byte_ranges: output.write_slice(&offsets),
        }),
    }
}

fn write_quantiles(
    output: &mut Output,
    starts: &[u32],
    ordinals: &[u32],
    document_count: u32,
    quantile_count: usize,
) -> Vec<QuantileLayout> {
    let (mut quantiles, mut bitset, mut start) = (Vec::new(), Vec::new(), 0);
    for quantile in 1..=quantile_count {
        let rank = ordinals.len() * quantile / quantile_count;
        let end_code = starts.partition_point(|&count| (count as usize) < rank);
        let end = starts[end_code] as usize;
        if end > start {
            bitset.resize((document_count as usize).div_ceil(64) * 8, 0_u8);
            for ordinal in &ordinals[std::mem::replace(&mut start, end)..end] {
                bitset[*ordinal as usize / 8] |= 1 << (ordinal % 8);
            }
            quantiles
                .push(QuantileLayout { end_code: end_code as u32, offset: output.get_offset() });
            output.append_bytes(&bitset);
        }
    }
    quantiles
}
