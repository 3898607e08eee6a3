//! The codes of one lane for a set of rows.

use std::ops::{Range, RangeInclusive};

use lockstep_codec::row_kernels::{self, Code, CodeRange};

use super::LaneLayout;

#[derive(Clone)]
enum Chunks {
    Narrow(Vec<[u8; 64]>),
    Wide(Vec<[u16; 64]>),
}

/// Evaluates `$body` with `$chunks` bound to either variant.
macro_rules! with_chunks {
    ($value:expr, $chunks:ident => $body:expr) => {
        match $value {
            Chunks::Narrow($chunks) => $body,
            Chunks::Wide($chunks) => $body,
        }
    };
}

/// A mask has a word for each chunk of 64 rows, from `first_chunk` on.
#[derive(Clone)]
pub(super) struct LaneColumn {
    chunks: Chunks,
    /// The shift and the bit width of the lane in its word.
    field: (u32, u32),
    /// No code lies outside them.
    pub minimum: u16,
    pub maximum: u16,
}

impl LaneColumn {
    pub fn new(lane: &LaneLayout, row_capacity: usize) -> Self {
        let (field, chunk_count) = ((lane.shift, lane.get_bit_width()), row_capacity.div_ceil(64));
        let chunks = match field.1 <= u8::BITS {
            true => Chunks::Narrow(Vec::with_capacity(chunk_count)),
            false => Chunks::Wide(Vec::with_capacity(chunk_count)),
        };
        Self { chunks, field, minimum: u16::MAX, maximum: 0 }
    }

    pub fn count_bytes(&self) -> usize {
        with_chunks!(&self.chunks, chunks => size_of_val(&chunks[..]))
    }

    pub fn clear(&mut self) {
        with_chunks!(&mut self.chunks, chunks => chunks.clear());
        (self.minimum, self.maximum) = (u16::MAX, 0);
    }

    /// `rows` are the lane's word. Only the last call may end within a chunk.
    pub fn append_rows(&mut self, rows: &[u64]) {
        let (minimum, maximum) = with_chunks!(&mut self.chunks, chunks => {
            row_kernels::extract_codes(rows, self.field, chunks)
        });
        (self.minimum, self.maximum) = (self.minimum.min(minimum), self.maximum.max(maximum));
    }

    #[inline]
    pub fn get_code(&self, position: usize) -> u16 {
        match &self.chunks {
            Chunks::Narrow(chunks) => chunks.as_flattened()[position].into(),
            Chunks::Wide(chunks) => chunks.as_flattened()[position],
        }
    }

    #[inline]
    pub fn get_chunk(&self, index: usize) -> [u16; 64] {
        match &self.chunks {
            Chunks::Narrow(chunks) => chunks[index].map(u16::from),
            Chunks::Wide(chunks) => chunks[index],
        }
    }

    pub fn set_code(&mut self, position: usize, code: u16) {
        with_chunks!(&mut self.chunks, chunks => {
            chunks.as_flattened_mut()[position] = Code::from_bits(code.into())
        });
        (self.minimum, self.maximum) = (self.minimum.min(code), self.maximum.max(code));
    }

    /// Returns the part of `codes` that rows may have.
    pub fn clamp_range(&self, codes: Range<u32>) -> Range<u32> {
        codes.start.max(self.minimum.into())..codes.end.min(u32::from(self.maximum) + 1)
    }

    /// Keeps in `mask` the rows whose code lies in one of `ranges`.
    pub fn retain_ranges(&self, first_chunk: usize, ranges: &[CodeRange], mask: &mut [u64]) {
        let is_total = |range: &CodeRange| {
            range.field == u16::MAX
                && range.low <= self.minimum
                && self.maximum <= range.low + range.span
        };
        if !ranges.iter().any(is_total) {
            with_chunks!(&self.chunks, chunks => {
                row_kernels::retain_ranges(&chunks[first_chunk..], ranges, mask)
            });
        }
    }

    pub fn append_selected(&self, first_chunk: usize, mask: &[u64], output: &mut Vec<u16>) {
        match &self.chunks {
            Chunks::Narrow(chunks) => {
                let mut codes = Vec::new();
                row_kernels::append_selected(
                    chunks[first_chunk..].as_flattened(),
                    mask,
                    &mut codes,
                );
                output.extend(codes.into_iter().map(u16::from));
            }
            Chunks::Wide(chunks) => {
                row_kernels::append_selected(chunks[first_chunk..].as_flattened(), mask, output)
            }
        }
    }

    /// See [`row_kernels::count_codes`].
    pub fn count_codes(
        &self,
        mask: &[u64],
        bounds: RangeInclusive<u16>,
        output: &mut Vec<(u16, u32)>,
    ) {
        with_chunks!(&self.chunks, chunks => row_kernels::count_codes(chunks, mask, bounds, output))
    }
}
