//! Numbers the values of a field across segments, for counting groups of documents.

use foldhash::HashMap;

use super::layout::FIRST_VALUE_CODE;
use super::{BATCH_SIZE, ColumnValue, FieldView};

/// Gives equal values equal ids, counting from 0, whatever their spelling.
#[derive(Default)]
pub struct ValueInterner<'a> {
    /// By a hash of the identity, which takes a fifth of its memory.
    ids: HashMap<u128, u32>,
    /// The smallest spelling of each id, if they are kept.
    spellings: Option<Vec<ColumnValue<'a>>>,
}

impl<'a> ValueInterner<'a> {
    pub fn with_spellings() -> Self {
        Self { ids: HashMap::default(), spellings: Some(Vec::new()) }
    }

    pub fn into_spellings(self) -> Vec<ColumnValue<'a>> {
        self.spellings.unwrap_or_default()
    }

    fn intern_value(&mut self, value: ColumnValue<'a>) -> u32 {
        let hash = match value.key {
            super::ValueKey::Number(number) if value.normalized.is_empty() => {
                u128::from(number.ordered_bits) << 16 | u128::from(number.residual as u16)
            }
            _ => twox_hash::XxHash3_128::oneshot(value.normalized.as_bytes()),
        };
        let next_id = self.ids.len() as u32;
        let id = *self.ids.entry(hash).or_insert(next_id);
        if let Some(spellings) = &mut self.spellings {
            match spellings.get_mut(id as usize) {
                Some(spelling) => *spelling = value.min(*spelling),
                None => spellings.push(value),
            }
        }
        id
    }

    /// Calls `visit` with the position in `ordinals` and the id of each value that a facet on
    /// `field` counts. Positions ascend, and so do the values of an unrestricted field.
    pub fn visit_ids(
        &mut self,
        field: &FieldView<'a>,
        ordinals: &[u32],
        mut visit: impl FnMut(usize, u32),
    ) {
        let Some(base) = field.base.as_ref().filter(|_| field.restriction.is_none()) else {
            for (position, &ordinal) in ordinals.iter().enumerate() {
                field
                    .visit_facet_values(ordinal, |value| visit(position, self.intern_value(value)));
            }
            return;
        };
        // Each id plus one. Few documents repeat few codes, and then zeroing it would cost more.
        let is_memoized = ordinals.len() * 64 >= base.get_code_count() as usize;
        let mut known_ids = vec![0; if is_memoized { base.get_code_count() as usize } else { 0 }];
        for (batch, start) in ordinals.chunks(BATCH_SIZE).zip((0..).step_by(BATCH_SIZE)) {
            base.open_forward().visit_codes(batch, |index, codes| {
                if field.is_patched(batch[index]) {
                    let values = field.iterate_values(batch[index]);
                    return values.for_each(|value| visit(start + index, self.intern_value(value)));
                }
                for code in codes.filter(|&code| code >= FIRST_VALUE_CODE) {
                    let mut unknown_id = 0;
                    let id = known_ids.get_mut(code as usize).unwrap_or(&mut unknown_id);
                    if *id == 0 {
                        *id = self.intern_value(base.get_value(code)) + 1;
                    }
                    visit(start + index, *id - 1);
                }
            });
        }
    }
}
