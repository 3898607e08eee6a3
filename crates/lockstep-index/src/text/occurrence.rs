//! Where a term occurs: documents, fields and positions.

/// A field and a word position in it. Ordered by field, then position.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    serde::Serialize,
    serde::Deserialize,
)]
pub struct Slot {
    /// Index into [`super::TextReader::get_field_names`].
    pub field: u32,
    pub position: u16,
    /// The word ends a field that is short enough to equal a query.
    pub is_last: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Occurrence {
    pub ordinal: u32,
    /// Index into [`super::TextReader::get_slots`].
    pub slot_index: u32,
}

/// A superset of the positions of some occurrences in one field.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PositionSet {
    /// Bit `n` stands for position `n`, and the highest bit for all later positions too.
    pub positions: u32,
    /// The subset of `positions` with [`Slot::is_last`].
    pub last_positions: u32,
}

impl PositionSet {
    pub const MAX_POSITION: u32 = u32::BITS - 1;

    #[inline]
    pub fn insert(&mut self, slot: Slot) {
        let position = u32::from(slot.position).min(Self::MAX_POSITION);
        self.positions |= 1 << position;
        self.last_positions |= u32::from(slot.is_last) << position;
    }

    #[inline]
    pub fn insert_all(&mut self, other: Self) {
        self.positions |= other.positions;
        self.last_positions |= other.last_positions;
    }
}

/// Stable sort by ordinal, in linear time for large inputs.
pub fn sort_by_ordinal(occurrences: &mut [Occurrence]) {
    if occurrences.is_sorted_by_key(|occurrence| occurrence.ordinal) {
        return;
    }
    if occurrences.len() < 128 {
        return occurrences.sort_by_key(|occurrence| occurrence.ordinal);
    }
    let ordinal_bits = u32::BITS
        - occurrences.iter().fold(0, |bits, occurrence| bits | occurrence.ordinal).leading_zeros();
    let pass_count = ordinal_bits.div_ceil(if occurrences.len() < 2048 { 8 } else { 12 });
    let digit_bits = ordinal_bits.div_ceil(pass_count);
    let mut buffer = occurrences.to_vec();
    let (mut source, mut target) = if pass_count % 2 == 1 {
        (&mut buffer[..], occurrences)
    } else {
        (occurrences, &mut buffer[..])
    };
    let mut offsets = vec![0u32; 1 << digit_bits];
    for pass in 0..pass_count {
        let get_digit = |occurrence: &Occurrence| {
            (occurrence.ordinal >> (pass * digit_bits)) as usize & ((1 << digit_bits) - 1)
        };
        offsets.fill(0);
        source.iter().for_each(|occurrence| offsets[get_digit(occurrence)] += 1);
        convert_counts_to_offsets(&mut offsets);
        for occurrence in source.iter() {
            let offset = &mut offsets[get_digit(occurrence)];
            target[*offset as usize] = *occurrence;
            *offset += 1;
        }
        std::mem::swap(&mut source, &mut target);
    }
}

/// Replaces each count by the sum of the counts before it.
pub(super) fn convert_counts_to_offsets(counts: &mut [u32]) {
    let mut total = 0;
    for count in counts {
        total += std::mem::replace(count, total);
    }
}
