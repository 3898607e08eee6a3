//! Lists the documents of one segment that are in enough of some unions, in ascending batches.
//!
//! A *pass* reads its rarest required union, the *driver*, and probes the others. A probe costs the
//! same whatever the length of a list, so the driver alone decides the cost. If optional unions are
//! rarer, each of the rarest drives a pass that assumes that a document lacks the earlier ones. Dense
//! unions are combined as bitsets instead, 64 documents at a time.

use std::ops::Range;

use lockstep_codec::bitsets::{append_set_bits, count_clear_bits, intersect_bitsets};
use lockstep_codec::marks::{charge_unmarked, count_marked, remove_repeats};
use smallvec::{SmallVec, smallvec};

use super::filter::DocumentFilter;
use super::union::{ScanBuffers, Scratch, Union, merge_halves};

/// In documents of the drivers. Each batch has a cost for each list, and fits in the level 2 cache.
const MAX_BATCH_LENGTH: u64 = 8192;
/// The first batch is short, because it measures which probes reject most documents.
const FIRST_BATCH_LENGTHS: Range<u64> = 64..256;
/// Batches of dense drivers may span this many documents all the same.
const DENSE_WINDOW: u64 = 1 << 16;
/// The earlier pass rate of a union counts as much as this many tests.
const PRIOR_TEST_COUNT: f32 = 16.0;
/// In nanoseconds, for reading a document of a driver and probing about one union.
const DRIVER_DOCUMENT_COST: f32 = 2.2;

/// Which unions a document must be in.
#[derive(Clone, Default)]
pub(crate) struct Condition<'s> {
    pub required: Vec<Union<'s>>,
    pub optional: Vec<Union<'s>>,
    /// The number of `optional` unions that a document may lack.
    pub slack: usize,
    pub negated: Union<'s>,
}

impl<'s> Condition<'s> {
    pub fn from_union(union: Union<'s>) -> Self {
        Self { required: vec![union], ..Self::default() }
    }

    /// Orders the unions from the rarest, and leaves only optional ones that can decide a match.
    fn simplify(&mut self) {
        self.optional.sort_by_key(|union| union.document_count);
        let absent_count = self.optional.partition_point(Union::is_empty).min(self.slack);
        self.optional.drain(..absent_count);
        self.slack -= absent_count;
        if self.slack == 0 {
            self.required.append(&mut self.optional);
        } else if self.slack >= self.optional.len() {
            (self.optional, self.slack) = (Vec::new(), 0);
        }
        self.required.sort_by_key(|union| union.document_count);
    }

    /// Bytes that determine the matches within the segment's text section.
    pub fn describe_matches(mut self) -> Vec<u8> {
        self.simplify();
        let mut description = vec![self.required.len() as u8, self.slack as u8];
        for union in self.required.iter().chain(&self.optional).chain([&self.negated]) {
            union.append_description(&mut description);
        }
        description
    }
}

struct Probe {
    /// Into [`MatchScan::unions`].
    index: usize,
    is_required: bool,
    /// The share of the tested documents that were in the union.
    pass_rate: f32,
    /// In nanoseconds for each document.
    cost: f32,
}

struct Pass {
    driver: usize,
    /// The required ones come first.
    probes: SmallVec<[Probe; 4]>,
    slack: u64,
}

pub(crate) struct MatchScan<'s> {
    /// The required ones, and then the optional ones.
    unions: Vec<Union<'s>>,
    required_count: usize,
    slack: usize,
    negated: Union<'s>,
    filter: DocumentFilter<'s>,
    /// Empty if bitsets count the missing unions.
    passes: SmallVec<[Pass; 2]>,
    /// An upper bound on the number of documents that a scan of the whole segment tests.
    pub driver_count: u64,
    /// In nanoseconds, for the whole segment.
    cost: f32,
    first_ordinal: u32,
    /// A multiple of 64, or the end of the segment.
    pub next_ordinal: u32,
    match_count: u64,
}

impl<'s> MatchScan<'s> {
    /// Scans from `first_ordinal`, a multiple of 64. `condition` excludes a document without any union.
    pub fn new(
        mut condition: Condition<'s>,
        filter: DocumentFilter<'s>,
        first_ordinal: u32,
    ) -> Self {
        condition.required.extend(filter.selected.map(Union::from_run));
        condition.simplify();
        let Condition { required: mut unions, mut optional, slack, negated } = condition;
        let (required_count, segment_length) = (unions.len(), filter.segment_length);
        let optional_count: u64 = optional.iter().take(slack + 1).map(|it| it.document_count).sum();
        let has_required_driver =
            unions.first().is_some_and(|it| slack == 0 || it.document_count <= optional_count);
        unions.append(&mut optional);
        let create_pass = |driver: usize, skipped: Range<usize>| {
            let slack = (slack - skipped.len()) as u64;
            let create_probe = |index: usize| Probe {
                index,
                is_required: index < required_count || slack == 0,
                pass_rate: (unions[index].document_count as f32 / segment_length as f32).min(1.0),
                cost: unions[index].estimate_probe_cost(unions[driver].document_count),
            };
            let probed =
                (0..unions.len()).filter(|index| *index != driver && !skipped.contains(index));
            Pass { driver, probes: probed.map(create_probe).collect(), slack }
        };
        let mut passes: SmallVec<[Pass; 2]> = match has_required_driver {
            true => smallvec![create_pass(0, 0..0)],
            false => (required_count..=required_count + slack)
                .map(|driver| create_pass(driver, required_count..driver))
                .collect(),
        };
        let get_count = |pass: &Pass| unions[pass.driver].document_count;
        let driver_count = passes.iter().map(get_count).sum();
        let probe_count: u64 = passes.iter().map(|pass| get_count(pass) * (1 + pass.slack)).sum();
        let mut cost = probe_count as f32 * DRIVER_DOCUMENT_COST;
        if slack > 0 && probe_count * 16 > segment_length.into() {
            let counter_cost = (1 + slack.ilog2()) as f32 * segment_length as f32 / 256.0;
            let bitset_cost = unions
                .iter()
                .map(|it| it.estimate_bitset_cost(segment_length) + counter_cost)
                .sum();
            if bitset_cost < cost {
                (cost, passes) = (bitset_cost, SmallVec::new());
            }
        }
        let is_empty = driver_count == 0 || filter.document_count == 0;
        Self {
            unions,
            required_count,
            slack,
            negated,
            filter,
            passes,
            driver_count,
            cost,
            first_ordinal,
            next_ordinal: if is_empty { segment_length } else { first_ordinal },
            match_count: 0,
        }
    }

    /// The share of the segment that has not been read.
    pub fn get_unread_share(&self) -> f32 {
        1.0 - self.next_ordinal as f32 / self.filter.segment_length as f32
    }

    /// The cost of the rest of the scan, in nanoseconds.
    pub fn estimate_cost(&self) -> f32 {
        self.cost * self.get_unread_share()
    }

    /// Chooses a range that probably has `expected_count` matches, so that a scan that ends early reads
    /// little more than it needs.
    fn choose_window(&self, expected_count: usize) -> Range<u32> {
        let (start, end) = (self.next_ordinal, u64::from(self.filter.segment_length));
        let get_width = |length: u64| length * end / self.driver_count.max(1);
        let expected_count = (expected_count as u64).min(end);
        let expected_count = expected_count + expected_count.isqrt() * 2;
        let min_width = get_width(FIRST_BATCH_LENGTHS.start);
        let width = match u64::from(start - self.first_ordinal) {
            0 if self.unions.len() == 1 => get_width(expected_count.min(MAX_BATCH_LENGTH)),
            0 => get_width(expected_count.min(FIRST_BATCH_LENGTHS.end)),
            read_width => (read_width * expected_count / self.match_count.max(1))
                .min(read_width * (8 + 4 * self.match_count))
                .min(get_width(MAX_BATCH_LENGTH).max(DENSE_WINDOW)),
        };
        start..(u64::from(start) + width.max(min_width).max(1).next_multiple_of(64)).min(end) as u32
    }

    /// Appends the next batch, which may be empty, to `output`. Returns `false` at the end. The caller
    /// needs about `expected_count` more matches.
    pub fn advance(
        &mut self,
        expected_count: usize,
        output: &mut Vec<u32>,
        scratch: &mut Scratch,
    ) -> bool {
        if self.next_ordinal >= self.filter.segment_length {
            return false;
        }
        let range = self.choose_window(expected_count);
        let mut buffers = std::mem::take(&mut scratch.scan_buffers);
        let ScanBuffers { matches, candidates, words } = &mut buffers;
        matches.clear();
        if self.passes.is_empty() {
            self.count_missing_unions(range.clone(), (matches, words), scratch);
        }
        for number in 0..self.passes.len() {
            self.run_pass(number, range.clone(), (candidates, words), scratch);
            if matches.is_empty() {
                std::mem::swap(matches, candidates);
            } else if !candidates.is_empty() {
                let start = matches.len();
                matches.extend_from_slice(candidates);
                merge_halves(matches, start, scratch);
                remove_repeats(matches);
            }
        }
        self.negated.retain_members(false, matches, scratch);
        self.filter.retain_remaining(matches, scratch);
        output.extend_from_slice(matches);
        self.next_ordinal = range.end;
        self.match_count += matches.len() as u64;
        scratch.scan_buffers = buffers;
        true
    }

    /// Replaces `candidates` by the documents in `range` that pass `number` finds.
    fn run_pass(
        &mut self,
        number: usize,
        range: Range<u32>,
        (candidates, words): (&mut Vec<u32>, &mut Vec<u64>),
        scratch: &mut Scratch,
    ) {
        let Self { unions, passes, filter, .. } = self;
        let Pass { driver, probes, slack } = &mut passes[number];
        // The words of a name such as `fuel tank` are rare, but nearly always occur together.
        let get_order =
            |probe: &Probe| (!probe.is_required, probe.cost / (1.001 - probe.pass_rate));
        probes.sort_unstable_by(|left, right| {
            get_order(left).partial_cmp(&get_order(right)).expect("costs are finite")
        });
        let (driver, mut probes) = (&unions[*driver], &mut probes[..]);
        if driver.get_runs().iter().any(|run| run.is_bitmap()) {
            let word_count = range.len().div_ceil(64);
            words.clear();
            words.resize(word_count * 2, 0);
            let (matches, members) = words.split_at_mut(word_count);
            driver.add_to_bitset(range.start, matches, scratch);
            let share = range.len() as f32 / filter.segment_length as f32;
            let mut count = (driver.document_count as f32 * share) as usize;
            while let Some(probe) = probes.first_mut().filter(|probe| probe.is_required)
                && unions[probe.index].estimate_bitset_cost(filter.segment_length) * share
                    < count as f32 * (probe.cost + 1.0)
            {
                unions[probe.index].add_to_bitset(range.start, members, scratch);
                let tested_count =
                    std::mem::replace(&mut count, intersect_bitsets(members, matches) as usize);
                probe.record_tests(count.min(tested_count), tested_count);
                probes = &mut probes[1..];
            }
            candidates.clear();
            append_set_bits(matches, range.start, usize::MAX, candidates);
        } else {
            driver.read_range(range, candidates, scratch);
        }
        scratch.budgets.clear();
        for probe in probes {
            let (union, tested_count) = (&unions[probe.index], candidates.len());
            if tested_count == 0 {
                break;
            } else if probe.is_required {
                union.retain_members(true, candidates, scratch);
                probe.record_tests(candidates.len(), tested_count);
            } else {
                scratch.budgets.resize(tested_count, *slack);
                union.mark_members(candidates, scratch);
                probe.record_tests(count_marked(&scratch.marks), tested_count);
                charge_unmarked(candidates, &mut scratch.budgets, &scratch.marks, 1);
            }
        }
    }

    /// Counts the missing unions of each document in binary, with one bitset for each digit. The
    /// counters start at the value from which one union too many overflows them.
    fn count_missing_unions(
        &self,
        range: Range<u32>,
        (output, words): (&mut Vec<u32>, &mut Vec<u64>),
        scratch: &mut Scratch,
    ) {
        let (word_count, digit_count) = (range.len().div_ceil(64), self.slack.ilog2() as usize + 1);
        let start_value = (1 << digit_count) - 1 - self.slack;
        words.clear();
        words.resize(word_count, u64::MAX);
        words.resize(word_count * 2, 0);
        for digit in 0..digit_count {
            words.resize(
                word_count * (digit + 3),
                if start_value >> digit & 1 == 0 { 0 } else { u64::MAX },
            );
        }
        let (matches, rest) = words.split_at_mut(word_count);
        let (members, digits) = rest.split_at_mut(word_count);
        for (index, union) in self.unions.iter().enumerate() {
            union.add_to_bitset(range.start, members, scratch);
            let digits = if index < self.required_count { &mut [][..] } else { &mut digits[..] };
            count_clear_bits(members, digits, matches);
        }
        append_set_bits(matches, range.start, usize::MAX, output);
    }
}

impl Probe {
    fn record_tests(&mut self, member_count: usize, tested_count: usize) {
        self.pass_rate = (self.pass_rate * PRIOR_TEST_COUNT + member_count as f32)
            / (PRIOR_TEST_COUNT + tested_count as f32);
    }
}
