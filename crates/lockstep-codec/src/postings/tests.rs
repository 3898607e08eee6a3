//! Compares every access method with a search in the plain entries.

use itertools::Itertools;
use rand::prelude::*;

use super::*;

/// Uniform ordinals, with runs of consecutive ones and documents that repeat up to 300 times.
fn generate_ordinals(random: &mut StdRng, count: usize, max_gap: u32) -> Vec<u32> {
    let (mut ordinals, mut ordinal) = (Vec::new(), 0);
    while ordinals.len() < count {
        ordinal += random.random_range(0..=max_gap);
        let (length, step) = match random.random_range(0..200) {
            step @ 0..2 => (random.random_range(1..300), step),
            _ => (1, 0),
        };
        for _ in 0..length {
            ordinal += step;
            ordinals.push(ordinal);
        }
    }
    ordinals
}

#[test]
fn every_access_method_equals_a_search_in_the_entries() {
    crate::instruction_set::test_each_instruction_set(check_access_methods);
}

fn check_access_methods() {
    let random = &mut StdRng::seed_from_u64(1);
    let mut writer = PostingsWriter::default();
    for case in 0..400 {
        let (count, max_gap) = (1 << (case % 4 * 4), 1 << (case % 29).min(30 - case % 4 * 4));
        let mut ordinals = generate_ordinals(random, count, max_gap);
        let label =
            ListLabel { field: case, is_covered: case % 2 == 0, is_title_covered: case % 5 == 0 };
        let is_bitmap = max_gap < 256 && case % 3 == 0;
        let position_count = if is_bitmap { 1 } else { 1 << random.random_range(0..28) };
        if is_bitmap {
            ordinals.dedup();
        }
        let positions =
            ordinals.iter().map(|_| random.random_range(0..position_count)).collect_vec();
        match is_bitmap {
            true => writer.write_bitmap(label, &ordinals),
            false => writer.write_list(label, &ordinals, &positions),
        }
        let list = writer.get_list(case);
        assert_eq!(
            (list.label, list.document_count),
            (label, ordinals.iter().dedup().count() as u32)
        );
        let entries = ordinals.iter().copied().zip(positions).collect_vec();
        let mut decoded = Vec::new();
        list.visit_entries(|ordinals, positions| {
            decoded.extend(ordinals.iter().copied().zip(positions.iter().copied()))
        });
        assert_eq!(decoded, entries);

        let start = ordinals.choose(random).unwrap() ^ 1;
        let range = start..start + (1 << random.random_range(0..14));
        let mut selected = Vec::new();
        list.append_ordinals(range.clone(), &mut selected);
        assert!(selected.iter().eq(ordinals.iter().filter(|ordinal| range.contains(ordinal))));
        let mut words = [0; 9];
        list.add_to_bitset(start / 64 * 64, &mut words, &mut selected);
        for bit in 0..9 * 64 {
            let expected = ordinals.binary_search(&(start / 64 * 64 + bit)).is_ok();
            assert_eq!(crate::bitsets::contains_bit(&words, bit), expected);
        }

        let candidates = (ordinals.iter().step_by(1 << random.random_range(0..8)))
            .flat_map(|&ordinal| [ordinal, ordinal ^ 1 << random.random_range(0..12)])
            .sorted()
            .dedup()
            .collect_vec();
        let is_member = |ordinal| ordinals.binary_search(ordinal).is_ok();
        let expected =
            candidates.iter().map(|ordinal| 1 + u32::from(is_member(ordinal))).collect_vec();
        let mut marks = vec![1; candidates.len()];
        list.mark_members(&candidates, &mut marks, 2, &mut selected);
        assert_eq!(marks, expected);
        if !is_bitmap {
            marks.fill(1);
            let visit = |candidate: usize, _, count: u32| marks[candidate] += count.min(1);
            list.open_elias_fano().probe_with(&candidates, visit, kernels::drop_set_bits);
            assert_eq!(marks, expected, "the portable probe");
            decoded.clear();
            list.visit_positions(&candidates, |ordinal, position| {
                decoded.push((ordinal, position))
            });
            let is_candidate = |entry: &&(u32, u32)| candidates.binary_search(&entry.0).is_ok();
            assert!(decoded.iter().eq(entries.iter().filter(is_candidate)));
        }
    }
}
