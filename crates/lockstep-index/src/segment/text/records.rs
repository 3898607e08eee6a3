//! The occurrences of a chunk of documents in one shard, as a byte string in document order.
//!
//! A record is the length of the term's suffix, the suffix, and three varints: the distance from the
//! previous record's ordinal, the field and the position.

use lockstep_codec::encoding::{
    append_short_bytes, prefetch_line, read_u32, read_varint, write_varint,
};

use super::Occurrence;
use crate::analysis::WordWindow;
use crate::parallel::yield_core;

/// A reader may load this many bytes from any offset within the records.
pub(super) const PADDING_BYTES: usize = 16;

/// Each record's offset depends on the previous record, so a cache miss would stall the reader.
const PREFETCH_BYTES: usize = 1024;

const MAX_REUSED_BYTES: usize = 128 << 10;

#[derive(Default)]
pub(super) struct RecordWriter {
    pub bytes: Vec<u8>,
    pub record_count: usize,
    last_ordinal: u32,
}

impl RecordWriter {
    /// `term` has 1 to 256 bytes. Ordinals must not decrease.
    #[inline(always)]
    pub fn append_record(&mut self, term: &[u8], occurrence: Occurrence) {
        let Occurrence { ordinal, field, position } = occurrence;
        let distance = ordinal - std::mem::replace(&mut self.last_ordinal, ordinal);
        let start = self.bytes.len();
        append_short_bytes(&mut self.bytes, term);
        self.bytes[start] = (term.len() - 1) as u8;
        if distance | field | position < 0x80 {
            self.bytes.extend_from_slice(&[distance as u8, field as u8, position as u8]);
        } else {
            for value in [distance, field, position] {
                write_varint(&mut self.bytes, value);
            }
        }
        self.record_count += 1;
    }

    /// Like [`Self::append_record`], with a fixed number of stores for nearly every word.
    #[inline(always)]
    pub fn append_word(
        &mut self,
        WordWindow { bytes, length }: WordWindow<'_>,
        occurrence: Occurrence,
    ) {
        let Occurrence { ordinal, field, position } = occurrence;
        let distance = ordinal - self.last_ordinal;
        if distance | field | position >= 0x80 {
            return self.append_large_values(&bytes[..length], occurrence);
        }
        let start = self.bytes.len();
        self.bytes.extend_from_slice(&[0; 20]);
        let record = &mut self.bytes[start..start + 20];
        record[..16].copy_from_slice(bytes);
        record[0] = (length - 1) as u8;
        let values = distance | field << 8 | position << 16;
        record[length..length + 4].copy_from_slice(&values.to_le_bytes());
        self.bytes.truncate(start + length + 3);
        (self.last_ordinal, self.record_count) = (ordinal, self.record_count + 1);
    }

    #[inline(never)]
    fn append_large_values(&mut self, term: &[u8], occurrence: Occurrence) {
        self.append_record(term, occurrence);
    }

    /// Keeps an ordinary capacity.
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.bytes.shrink_to(MAX_REUSED_BYTES);
        (self.record_count, self.last_ordinal) = (0, 0);
    }
}

/// The records of one writer, and how to translate their ordinals and fields.
#[derive(Clone, Copy)]
pub(super) struct Records<'a> {
    /// The records and at least [`PADDING_BYTES`] more.
    pub bytes: &'a [u8],
    pub record_count: usize,
    pub first_ordinal: u32,
    pub field_map: &'a [u32],
}

impl<'a> Records<'a> {
    /// Calls `visit` with the bytes from each suffix on, the length of the suffix, and the occurrence.
    #[inline(always)]
    pub fn visit_records(self, mut visit: impl FnMut(&'a [u8], usize, Occurrence)) {
        yield_core();
        let (bytes, mut offset, mut ordinal) = (self.bytes, 0, self.first_ordinal);
        for _ in 0..self.record_count {
            prefetch_line(bytes, offset + PREFETCH_BYTES);
            let (start, length) = (offset + 1, usize::from(bytes[offset]));
            offset = start + length;
            let word = read_u32(bytes, offset);
            let [distance, field, position] = if word & 0x80_8080 == 0 {
                offset += 3;
                [0, 8, 16].map(|shift| word >> shift & 0x7F)
            } else {
                [(); 3].map(|()| read_varint(bytes, &mut offset))
            };
            ordinal += distance;
            let field = self.field_map[field as usize];
            visit(&bytes[start..], length, Occurrence { ordinal, field, position });
        }
    }
}
