//! Skips documents that repeat a value, by their codes.

use croaring::Bitmap;
use foldhash::HashSet;
use itertools::Itertools;

use super::FieldView;
use super::layout::FIRST_VALUE_CODE;

/// The codes of this many documents are read at once.
const BATCH_LENGTH: usize = 128;
/// This many first documents are not compared, because most callers stop among them.
const UNCOMPARED_DOCUMENT_COUNT: usize = 2048;

impl FieldView<'_> {
    /// Iterates in ascending order over the `documents` that `accept` returns `true` for. It may omit
    /// a document whose only value is the only value of an earlier one, if its normalized text has fewer
    /// bytes than `text_bytes_limit`.
    pub fn iterate_without_repeats(
        &self,
        documents: &Bitmap,
        text_bytes_limit: usize,
        accept: impl Fn(u32) -> bool,
    ) -> impl Iterator<Item = u32> {
        let (mut ordinals, mut seen_codes) = (documents.iter(), HashSet::default());
        let mut read_count = 0;
        let read_batch = move || {
            let mut batch = [0; BATCH_LENGTH];
            let length = ordinals.next_many(&mut batch);
            let batch = &batch[..length];
            read_count += length;
            let column = self.base.as_ref().filter(|_| read_count > UNCOMPARED_DOCUMENT_COUNT);
            let Some(column) = column else {
                return (length > 0).then(|| {
                    let mut selected = batch.to_vec();
                    selected.retain(|&it| accept(it));
                    selected
                });
            };
            let mut selected = Vec::new();
            column.open_forward().visit_codes(batch, |position, codes| {
                let ordinal = batch[position];
                let only_code = (codes.exactly_one().ok())
                    .filter(|&code| code >= FIRST_VALUE_CODE && !self.is_patched(ordinal));
                if !only_code.is_some_and(|code| seen_codes.contains(&code)) && accept(ordinal) {
                    let is_short =
                        |&code: &u32| column.get_value(code).normalized.len() < text_bytes_limit;
                    seen_codes.extend(only_code.filter(is_short));
                    selected.push(ordinal);
                }
            });
            (length > 0).then_some(selected)
        };
        std::iter::from_fn(read_batch).flatten()
    }
}
