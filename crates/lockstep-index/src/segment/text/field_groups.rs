//! The occurrences of one frequent term, grouped by field.

use std::cmp::Reverse;

use super::Occurrence;
use super::section::SectionTables;
use crate::OrdinalMap;
use crate::parallel::yield_core;

/// A longer group is freed after its term, so that the groups do not all keep their peak sizes.
const MAX_REUSED_LENGTH: usize = 1 << 18;

/// The entries that a merge of two runs compares and copies at a time.
const BLOCK_LENGTH: usize = 16;

/// The occurrences of a term in one field, by ascending ordinal.
#[derive(Default)]
pub(super) struct FieldGroup {
    pub field: u32,
    pub ordinals: Vec<u32>,
    /// Empty unless the term is a word.
    pub positions: Vec<u32>,
    /// Entries that a merge will add, and for which no capacity is reserved yet.
    pub unreserved_count: usize,
}

impl FieldGroup {
    pub fn iterate_occurrences(&self) -> impl Iterator<Item = Occurrence> {
        self.ordinals.iter().enumerate().map(|(index, &ordinal)| {
            let position = self.positions.get(index).copied().unwrap_or(0);
            Occurrence { ordinal, field: self.field, position }
        })
    }

    /// Removes the entries of deleted documents from `start` on, without a branch for each.
    pub fn remove_deleted(&mut self, start: usize) {
        let (ordinals, positions) = (&mut self.ordinals[..], &mut self.positions[..]);
        if !ordinals[start..].contains(&OrdinalMap::DELETED) {
            return;
        }
        let mut length = start;
        for index in start..ordinals.len() {
            let ordinal = ordinals[index];
            ordinals[length] = ordinal;
            if let Some(&position) = positions.get(index) {
                positions[length] = position;
            }
            length += usize::from(ordinal != OrdinalMap::DELETED);
        }
        self.ordinals.truncate(length);
        self.positions.truncate(length);
    }

    /// Merges the ascending entries before and from `start`, which share no document. Only the first
    /// run is copied to `buffer`, so it should be the shorter one.
    pub fn merge_last_run(&mut self, start: usize, buffer: &mut Self) {
        yield_core();
        let (ordinals, positions) = (&mut self.ordinals[..], &mut self.positions[..]);
        let Some(&first) = ordinals.get(start) else { return };
        let mut target = ordinals[..start].partition_point(|&ordinal| ordinal < first);
        ordinals[target..start].clone_into(&mut buffer.ordinals);
        positions.get(target..start).unwrap_or_default().clone_into(&mut buffer.positions);
        let (mut left, mut right) = (0, start);
        while let Some(&ordinal) = buffer.ordinals.get(left) {
            // The entries of the second run that precede `ordinal`, up to a block of them.
            let count = match ordinals[right..].first_chunk::<BLOCK_LENGTH>() {
                Some(&block) if right - target >= BLOCK_LENGTH => {
                    ordinals[target..][..BLOCK_LENGTH].copy_from_slice(&block);
                    if !positions.is_empty() {
                        positions.copy_within(right..right + BLOCK_LENGTH, target);
                    }
                    block.iter().map(|&other| u32::from(other < ordinal)).sum::<u32>() as usize
                }
                _ => {
                    let block = ordinals[right..].iter().take(BLOCK_LENGTH);
                    let count = block.take_while(|&&other| other < ordinal).count();
                    ordinals.copy_within(right..right + count, target);
                    if !positions.is_empty() {
                        positions.copy_within(right..right + count, target);
                    }
                    count
                }
            };
            (right, target) = (right + count, target + count);
            // After a full block this entry is overwritten by the next step.
            ordinals[target] = ordinal;
            if let Some(&position) = buffer.positions.get(left) {
                positions[target] = position;
            }
            let step = usize::from(count < BLOCK_LENGTH);
            (left, target) = (left + step, target + step);
        }
    }
}

#[derive(Default)]
pub(super) struct FieldGroups {
    /// By field, one plus its index in `groups`, or zero.
    numbers: Vec<u32>,
    /// Those from `group_count` on are empty, and keep their allocations.
    groups: Vec<FieldGroup>,
    group_count: usize,
}

impl FieldGroups {
    pub fn new(tables: &SectionTables) -> Self {
        Self { numbers: vec![0; tables.fields.len()], ..Self::default() }
    }

    #[inline]
    pub fn get_group(&mut self, field: u32) -> &mut FieldGroup {
        let number = &mut self.numbers[field as usize];
        if *number == 0 {
            self.groups.extend((self.groups.len() == self.group_count).then(FieldGroup::default));
            self.groups[self.group_count].field = field;
            self.group_count += 1;
            *number = self.group_count as u32;
        }
        &mut self.groups[*number as usize - 1]
    }

    /// `occurrences` is sorted by ordinal. Without positions, a document is added once to a field.
    pub fn add_occurrences(&mut self, occurrences: &[Occurrence], has_positions: bool) {
        for &Occurrence { ordinal, field, position } in occurrences {
            let group = self.get_group(field);
            if has_positions || group.ordinals.last() != Some(&ordinal) {
                group.ordinals.push(ordinal);
                group.positions.extend(has_positions.then_some(position));
            }
        }
    }

    pub fn count_entries(&self) -> usize {
        self.groups[..self.group_count].iter().map(|group| group.ordinals.len()).sum()
    }

    /// Calls `visit` with the groups, longest first, and then empties them.
    pub fn drain_groups(&mut self, visit: impl FnOnce(&[FieldGroup])) {
        let groups = &mut self.groups[..std::mem::take(&mut self.group_count)];
        groups.sort_unstable_by_key(|group| (Reverse(group.ordinals.len()), group.field));
        visit(groups);
        for group in groups {
            self.numbers[group.field as usize] = 0;
            if group.ordinals.len() > MAX_REUSED_LENGTH {
                *group = FieldGroup::default();
            }
            group.ordinals.clear();
            group.positions.clear();
        }
    }
}
