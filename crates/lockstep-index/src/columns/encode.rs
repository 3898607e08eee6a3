//! Encodes one column. The bytes depend only on the set of (ordinal, value) pairs.

use croaring::{Bitmap, Portable};

use super::column::{
    ColumnLayout, DictionaryLayout, FIRST_VALUE_CODE, MISSING_CODE, PostingsLayout, QuantileLayout,
};
use super::forward::ForwardLayout;
use super::packed::PackedLayout;
use super::{ColumnValue, ValueKey};

/// A posting is a bitmap from one in this many documents, where it becomes smaller than a list.
const BITMAP_RATIO: u32 = 4096;
const MIN_BITMAP_LENGTH: u32 = 64;
/// Each quantile bitset costs one bit per document. A range bound then visits at most
/// `1 / (2 * QUANTILE_COUNT)` of the postings.
const QUANTILE_COUNT: usize = 8;
/// Below these sizes, a union of postings is as fast as quantile bitsets.
const MIN_QUANTILE_DOCUMENTS: u32 = 1024;
const MIN_QUANTILE_NUMBERS: u32 = 16;
const MIN_QUANTILE_STRINGS: u32 = 4096;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Entry {
    pub ordinal: u32,
    pub code: u32,
}

pub(super) struct EncodedColumn {
    pub bytes: Vec<u8>,
    /// Its offsets are relative to `bytes`.
    pub layout: ColumnLayout,
}

/// `entries` ascend by ordinal. Their codes are markers, or `FIRST_VALUE_CODE` plus an index into
/// `values`, which may be unsorted and may contain duplicates and unused values.
pub(super) fn encode_column(
    values: &[ColumnValue<'_>],
    mut entries: Vec<Entry>,
    document_count: u32,
) -> EncodedColumn {
    let mut bytes = Vec::new();
    let section = &mut bytes;
    let dictionary = encode_dictionary(section, &assign_codes(values, &mut entries));
    let code_count = FIRST_VALUE_CODE + dictionary.value_count;
    let forward = ForwardLayout::write(section, &entries, document_count, code_count);

    let mut cumulative_counts = vec![0u32; code_count as usize + 1];
    for entry in &entries {
        cumulative_counts[entry.code as usize + 1] += 1;
    }
    for code in 1..cumulative_counts.len() {
        cumulative_counts[code] += cumulative_counts[code - 1];
    }
    let postings = encode_postings(section, &entries, &cumulative_counts, document_count);

    let has_quantiles = !forward.is_sparse()
        && !forward.is_multi_valued()
        && document_count >= MIN_QUANTILE_DOCUMENTS
        && (dictionary.numeric_count >= MIN_QUANTILE_NUMBERS
            || dictionary.value_count >= MIN_QUANTILE_STRINGS);
    let quantiles = if has_quantiles {
        encode_quantiles(section, &entries, &cumulative_counts, document_count)
    } else {
        Vec::new()
    };
    EncodedColumn {
        bytes,
        layout: ColumnLayout { document_count, dictionary, forward, postings, quantiles },
    }
}

/// Returns the sorted dictionary, and rewrites `entries` with final codes that ascend within a
/// document. A document keeps one spelling of each value, so that facets count it once.
fn assign_codes<'a>(
    values: &'a [ColumnValue<'a>],
    entries: &mut Vec<Entry>,
) -> Vec<&'a ColumnValue<'a>> {
    let get_value = |code: u32| &values[(code - FIRST_VALUE_CODE) as usize];
    let mut final_codes = vec![MISSING_CODE; FIRST_VALUE_CODE as usize + values.len()];
    for entry in entries.iter() {
        final_codes[entry.code as usize] = entry.code;
    }
    let mut used_codes = final_codes.clone();
    used_codes.retain(|&code| code >= FIRST_VALUE_CODE);
    // The stable sort is linear on the concatenated dictionaries of a merge.
    used_codes.sort_by_key(|&code| get_value(code));
    let mut dictionary = Vec::with_capacity(used_codes.len());
    for code in used_codes {
        if dictionary.last() != Some(&get_value(code)) {
            dictionary.push(get_value(code));
        }
        final_codes[code as usize] = FIRST_VALUE_CODE + dictionary.len() as u32 - 1;
    }

    for entry in entries.iter_mut() {
        entry.code = final_codes[entry.code as usize];
    }
    for row in entries.chunk_by_mut(|left, right| left.ordinal == right.ordinal) {
        row.sort_unstable_by_key(|entry| entry.code);
    }
    let mut identities: Vec<u32> = (0..FIRST_VALUE_CODE).collect();
    for group in dictionary.chunk_by(|left, right| left.get_identity() == right.get_identity()) {
        identities.resize(identities.len() + group.len(), identities.len() as u32);
    }
    entries.dedup_by_key(|entry| (entry.ordinal, identities[entry.code as usize]));
    dictionary
}

fn encode_dictionary(section: &mut Vec<u8>, values: &[&ColumnValue<'_>]) -> DictionaryLayout {
    let numbers_offset = section.len();
    let mut residuals = Vec::new();
    let mut numeric_strings = Vec::new();
    for (value, code) in values.iter().zip(FIRST_VALUE_CODE..) {
        let ValueKey::Number(number) = value.key else { break };
        section.extend_from_slice(&number.ordered_bits.to_le_bytes());
        residuals.push(number.residual as u16);
        if !value.normalized.is_empty() {
            numeric_strings.push(code);
        }
    }
    numeric_strings.sort_by_key(|&code| values[(code - FIRST_VALUE_CODE) as usize].normalized);

    let texts_offset = section.len();
    let mut text_ranges = vec![0];
    for value in values {
        let original = if value.original == value.normalized { "" } else { value.original };
        for text in [value.normalized, original] {
            section.extend_from_slice(text.as_bytes());
            text_ranges.push((section.len() - texts_offset) as u64);
        }
    }
    DictionaryLayout {
        value_count: values.len() as u32,
        numeric_count: residuals.len() as u32,
        numbers_offset,
        residuals: PackedLayout::write_slice(section, &residuals),
        texts_offset,
        text_ranges: PackedLayout::write_slice(section, &text_ranges),
        numeric_strings: PackedLayout::write_slice(section, &numeric_strings),
    }
}

fn encode_postings(
    section: &mut Vec<u8>,
    entries: &[Entry],
    cumulative_counts: &[u32],
    document_count: u32,
) -> PostingsLayout {
    let mut ordinals = vec![0u32; entries.len()];
    let mut cursors = cumulative_counts.to_vec();
    for entry in entries {
        let cursor = &mut cursors[entry.code as usize];
        ordinals[*cursor as usize] = entry.ordinal;
        *cursor += 1;
    }

    let min_bitmap_length = (document_count / BITMAP_RATIO).max(MIN_BITMAP_LENGTH) as usize;
    let bitmaps_offset = section.len();
    let (mut list_ranges, mut bitmap_ranges) = (vec![0u32], vec![0u64]);
    // Lists are compacted to the front of `ordinals`.
    let mut list_end = 0;
    for bounds in cumulative_counts.windows(2) {
        let range = bounds[0] as usize..bounds[1] as usize;
        if range.len() >= min_bitmap_length {
            let mut bitmap = Bitmap::of(&ordinals[range]);
            bitmap.run_optimize();
            let _ = bitmap.serialize_into_vec::<Portable>(section);
        } else {
            ordinals.copy_within(range.clone(), list_end);
            list_end += range.len();
        }
        list_ranges.push(list_end as u32);
        bitmap_ranges.push((section.len() - bitmaps_offset) as u64);
    }
    PostingsLayout {
        cumulative_counts: PackedLayout::write_slice(section, cumulative_counts),
        list_ranges: PackedLayout::write_slice(section, &list_ranges),
        lists: PackedLayout::write_slice(section, &ordinals[..list_end]),
        bitmap_ranges: PackedLayout::write_slice(section, &bitmap_ranges),
        bitmaps_offset,
    }
}

fn encode_quantiles(
    section: &mut Vec<u8>,
    entries: &[Entry],
    cumulative_counts: &[u32],
    document_count: u32,
) -> Vec<QuantileLayout> {
    let mut end_codes: Vec<u32> = (1..=QUANTILE_COUNT)
        .map(|quantile| {
            let rank = entries.len() * quantile / QUANTILE_COUNT;
            cumulative_counts.partition_point(|&count| (count as usize) < rank) as u32
        })
        .collect();
    end_codes.dedup();

    let byte_count = (document_count as usize).div_ceil(64) * 8;
    let start = section.len();
    section.resize(start + byte_count * end_codes.len(), 0);
    let bitsets = &mut section[start..];
    for entry in entries {
        let quantile = end_codes.partition_point(|&end_code| end_code <= entry.code);
        bitsets[quantile * byte_count + entry.ordinal as usize / 8] |= 1 << (entry.ordinal % 8);
    }
    for index in byte_count..bitsets.len() {
        bitsets[index] |= bitsets[index - byte_count];
    }
    let offsets = (start..).step_by(byte_count);
    end_codes
        .into_iter()
        .zip(offsets)
        .map(|(end_code, offset)| QuantileLayout { end_code, offset })
        .collect()
}
