//! Where a term occurs: documents, fields and positions.

/// The field of a posting list that unites the lists of several fields.
pub const ANY_FIELD: u32 = u32::MAX;
/// The field of a bitmap that unites the title lists of all lengths.
pub const ANY_TITLE: u32 = u32::MAX - 1;

#[inline]
pub fn is_union_field(field: u32) -> bool {
    field >= ANY_TITLE
}

/// An attribute, or its values that are titles of one class of lengths.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
pub struct Field {
    /// A dotted path, which may end with [`crate::analysis::ANY_KEY_SUFFIX`].
    pub name: String,
    /// Zero outside titles.
    pub title_length: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Occurrence {
    pub ordinal: u32,
    /// Index into [`super::TextReader::get_fields`].
    pub field: u32,
    /// Zero unless the term is a word and its positions were requested.
    pub position: u32,
}

pub fn sort_by_ordinal(occurrences: &mut [Occurrence]) {
    radix_sort_by_key(occurrences, |occurrence| occurrence.ordinal);
}

/// A stable sort that takes linear time and has no unpredictable branches for large inputs.
pub fn radix_sort_by_key<T: Copy>(values: &mut [T], get_key: impl Fn(&T) -> u32) {
    if values.is_sorted_by_key(&get_key) {
        return;
    }
    if values.len() < 64 {
        return values.sort_by_key(get_key);
    }
    let key_bits =
        u32::BITS - values.iter().fold(0, |bits, value| bits | get_key(value)).leading_zeros();
    let pass_count = key_bits.div_ceil((values.len().ilog2() + 2).min(12));
    let digit_bits = key_bits.div_ceil(pass_count);
    let mut buffer = values.to_vec();
    let (mut source, mut target) =
        if pass_count % 2 == 1 { (&mut buffer[..], values) } else { (values, &mut buffer[..]) };
    let mut offsets = vec![0u32; 1 << digit_bits];
    let digit_mask = offsets.len() - 1;
    for pass in 0..pass_count {
        crate::parallel::yield_core();
        let get_digit = |value: &T| (get_key(value) >> (pass * digit_bits)) as usize & digit_mask;
        offsets.fill(0);
        source.iter().for_each(|value| offsets[get_digit(value)] += 1);
        convert_counts_to_offsets(&mut offsets);
        for value in source.iter() {
            let offset = &mut offsets[get_digit(value)];
            target[*offset as usize] = *value;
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
