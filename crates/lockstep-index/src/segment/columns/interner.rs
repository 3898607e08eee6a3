//! Numbers the values of a field across segments, for counting groups of documents.

use foldhash::HashMap;
use lockstep_types::{WorkContext, WorkError};

use super::layout::FIRST_VALUE_CODE;
use super::{BATCH_SIZE, ColumnValue, FieldView};

/// The charges for reading one value of one document, and for keeping one id or one spelling.
const ENTRY_UNITS: u64 = 25;
const ID_UNITS: u64 = 50;
const SPELLING_UNITS: u64 = 1000;
const MAX_UNCHARGED_UNITS: u64 = 1 << 20;

/// Gives equal values equal ids, counting from 0, whatever their spelling. The work budget bounds
/// its memory.
pub struct ValueInterner<'a, 'w> {
    ids: HashMap<u128, u32>,
    /// The smallest spelling of each id, if they are kept.
    spellings: Option<Vec<ColumnValue<'a>>>,
    work: &'w WorkContext,
    uncharged_units: u64,
}

impl<'a, 'w> ValueInterner<'a, 'w> {
    pub fn new(work: &'w WorkContext, keeps_spellings: bool) -> Self {
        Self {
            ids: HashMap::default(),
            spellings: keeps_spellings.then(Vec::new),
            work,
            uncharged_units: 0,
        }
    }

    pub fn into_spellings(self) -> Vec<ColumnValue<'a>> {
        self.spellings.unwrap_or_default()
    }

    /// Returns the [`ColumnValue::hash_identity`] of each id.
    pub fn into_hashes(self) -> Vec<u128> {
        let mut hashes = vec![0; self.ids.len()];
        self.ids.into_iter().for_each(|(hash, id)| hashes[id as usize] = hash);
        hashes
    }

    fn intern_value(&mut self, value: ColumnValue<'a>) -> u32 {
        let next_id = self.ids.len() as u32;
        let id = *self.ids.entry(value.hash_identity()).or_insert(next_id);
        if id == next_id {
            self.uncharged_units +=
                if self.spellings.is_some() { SPELLING_UNITS } else { ID_UNITS };
        }
        if let Some(spellings) = &mut self.spellings {
            match spellings.get_mut(id as usize) {
                Some(spelling) => *spelling = value.min(*spelling),
                None => spellings.push(value),
            }
        }
        id
    }

    /// Calls `visit` with the position in `ordinals` and the id of each value that a facet on
    /// `field` counts, up to `max_count` for a document. Positions ascend, and so do the values of
    /// an unrestricted field.
    pub fn visit_ids(
        &mut self,
        field: &FieldView<'a>,
        (ordinals, max_count): (&[u32], usize),
        mut visit: impl FnMut(usize, u32),
    ) -> Result<(), WorkError> {
        let base = field.base.as_ref().filter(|_| field.restriction.is_none());
        // Each id plus one. Few documents repeat few codes, and then zeroing it would cost more.
        let code_count = base.map_or(0, |column| column.get_code_count() as usize);
        let mut known_ids = vec![0; if ordinals.len() * 64 >= code_count { code_count } else { 0 }];
        let (mut rows, mut values) = (Vec::with_capacity(BATCH_SIZE), Vec::new());
        for (batch, start) in ordinals.chunks(BATCH_SIZE).zip((0..).step_by(BATCH_SIZE)) {
            base.inspect(|column| {
                column.open_forward().visit_codes(batch, |_, codes| rows.push(codes))
            });
            let mut rows = rows.drain(..);
            for (position, &ordinal) in (start..).zip(batch) {
                let Some((column, codes)) =
                    base.zip(rows.next()).filter(|_| !field.is_patched(ordinal))
                else {
                    field.visit_facet_values(ordinal, |value| values.push(value));
                    for value in values.drain(..).take(max_count) {
                        visit(position, self.intern_value(value));
                        self.charge_entry()?;
                    }
                    continue;
                };
                for code in codes.filter(|&code| code >= FIRST_VALUE_CODE).take(max_count) {
                    let mut unknown_id = 0;
                    let id = known_ids.get_mut(code as usize).unwrap_or(&mut unknown_id);
                    if *id == 0 {
                        *id = self.intern_value(column.get_value(code)) + 1;
                    }
                    visit(position, *id - 1);
                    self.charge_entry()?;
                }
            }
        }
        self.work.charge_units(std::mem::take(&mut self.uncharged_units))
    }

    #[inline]
    fn charge_entry(&mut self) -> Result<(), WorkError> {
        self.uncharged_units += ENTRY_UNITS;
        if self.uncharged_units < MAX_UNCHARGED_UNITS {
            return Ok(());
        }
        self.work.charge_units(std::mem::take(&mut self.uncharged_units))
    }
}
