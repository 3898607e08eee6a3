//! Lists the ways in which the mentions of a query may name one element. It reads no documents.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use itertools::Itertools;

use super::words::MAX_VALUE_WORD_COUNT;

/// Every subset of the mentions is examined, so those with shorter keys beyond this count stay text.
pub(super) const MAX_MENTION_COUNT: usize = 10;
const MAX_READING_COUNT: usize = 16;

/// Consecutive words that spell a value, or a number that a range may have.
pub(super) struct Mention {
    pub words: Range<usize>,
    /// By the index of each field or range that has the value, the condition on it.
    pub conditions: BTreeMap<usize, String>,
    /// The values of its fields, without those of ranges.
    pub spellings: Vec<String>,
    /// The value is an ordinary word of titles.
    pub is_common: bool,
    /// Of a number outside the stored bounds, what an element must also satisfy to have it.
    pub proximity_condition: Option<String>,
}

impl Mention {
    pub fn format_condition(&self) -> String {
        match &Vec::from_iter(self.conditions.values())[..] {
            [condition] => (*condition).clone(),
            conditions => format!("({})", conditions.iter().join(" OR ")),
        }
    }

    pub fn is_value(&self) -> bool {
        !self.spellings.is_empty()
    }

    /// Whether every reading may leave it as text.
    pub fn is_optional(&self) -> bool {
        self.is_common || self.proximity_condition.is_some()
    }

    pub fn has_first_field(&self) -> bool {
        self.conditions.contains_key(&0) && self.is_value()
    }

    fn has_only_field(&self, field: usize) -> bool {
        self.conditions.keys().eq([&field])
    }

    pub fn has_same_fields(&self, other: &Self) -> bool {
        self.conditions.keys().eq(other.conditions.keys())
    }

    fn shares_field(&self, other: &Self) -> bool {
        self.conditions.keys().any(|field| other.conditions.contains_key(field))
    }

    fn overlaps_mention(&self, other: &Self) -> bool {
        self.words.start < other.words.end && other.words.start < self.words.end
    }

    fn contains_mention(&self, other: &Self) -> bool {
        self.words.start <= other.words.start && other.words.end <= self.words.end
    }

    /// Whether it is the value of its field, rather than `other`, if only `number` accompanies them.
    /// The earlier one is, unless the later one is longer and no farther from `number`.
    fn is_preferred(&self, other: &Self, number: &Self) -> bool {
        let get_length = |it: &Self| it.spellings.iter().map(|it| it.chars().count()).min();
        let get_distance = |it: &Self| {
            it.words
                .start
                .max(number.words.start)
                .saturating_sub(it.words.end.min(number.words.end))
        };
        let overrides = |later: &Self, earlier: &Self| {
            get_length(later) > get_length(earlier) && get_distance(later) <= get_distance(earlier)
        };
        match self.words.start < other.words.start {
            true => !overrides(other, self),
            false => overrides(self, other),
        }
    }

    /// Whether both can be in one reading, which has one value for each field.
    fn is_compatible(&self, other: &Self) -> bool {
        !self.overlaps_mention(other) && (self.conditions.len() > 1 || !self.has_same_fields(other))
    }
}

pub(super) struct Reading<'m> {
    /// In the order of the query.
    pub mentions: Vec<&'m Mention>,
    /// The other values of their fields, such as a trim or a quantity. They are not searched as text.
    pub ignored: Vec<&'m Mention>,
    /// The first value that contradicts them unless the query is still being typed.
    pub unfinished: Option<&'m Mention>,
}

impl Reading<'_> {
    /// Iterates over the indexes of the words that it takes from the text, ascending.
    pub fn iterate_words(&self) -> impl Iterator<Item = usize> {
        let mentions = self.mentions.iter().chain(&self.ignored);
        mentions.flat_map(|mention| mention.words.clone()).sorted().dedup()
    }

    /// Whether both take the same words and ignore the same makes, so that `OR` may join them.
    pub fn is_alternative(&self, other: &Self) -> bool {
        let list_ignored_makes = |reading: &Self| {
            let makes = reading.ignored.iter().filter(|it| it.has_first_field());
            Vec::from_iter(makes.map(|it| it.words.clone()))
        };
        self.iterate_words().eq(other.iterate_words())
            && list_ignored_makes(self) == list_ignored_makes(other)
    }
}

/// Whether two of `mentions` are enough for a condition.
pub(super) fn names_two_fields<'m>(mentions: impl Iterator<Item = &'m Mention> + Clone) -> bool {
    mentions.tuple_combinations().any(|(left, right)| left.is_compatible(right))
}

/// Lists the readings with the most mentions first, and then by their earliest and longest mentions.
/// A single mention follows if it spells the words of a reading, as the model `Ram 1500` does.
pub(super) fn list_readings(all: &[Mention], word_count: usize) -> Vec<Reading<'_>> {
    let sorted = all.iter().sorted_by_key(|it| (it.words.start, Reverse(it.words.end)));
    let sorted = Vec::from_iter(sorted);
    let subsets =
        (2..=all.len()).rev().flat_map(|count| sorted.iter().copied().combinations(count));
    let readings = subsets.filter_map(|mentions| create_reading(mentions, all, word_count));
    let mut readings = Vec::from_iter(readings.take(MAX_READING_COUNT));
    for mention in all {
        let has_same_words = |reading: &&Reading| {
            reading.mentions.iter().flat_map(|it| it.words.clone()).eq(mention.words.clone())
        };
        if let Some(ignored) = readings.iter().find(has_same_words).map(|it| it.ignored.clone()) {
            readings.push(Reading { mentions: vec![mention], ignored, unfinished: None });
        }
    }
    readings
}

/// Returns `None` unless `mentions` name one element and account for the rest of `all`.
fn create_reading<'m>(
    mentions: Vec<&'m Mention>,
    all: &'m [Mention],
    word_count: usize,
) -> Option<Reading<'m>> {
    if !mentions.iter().tuple_combinations().all(|(left, right)| left.is_compatible(right))
        || mentions.iter().any(|it| it.is_common && !is_confirmed(it, &mentions, all))
    {
        return None;
    }
    let is_text = |word: &usize| !mentions.iter().any(|it| it.words.contains(word));
    let value_count = mentions.iter().filter(|it| it.is_value()).count();
    let number = mentions.iter().find(|it| !it.is_value());
    let (mut ignored, mut unfinished) = (Vec::new(), Vec::new());
    for other in all.iter().filter(|it| !it.is_optional()) {
        if !other.words.clone().any(|word| is_text(&word)) {
            continue;
        }
        // In `2012 civic ex`, only one model is the vehicle. With a make, any model of it may be.
        let is_preferred = |it: &&Mention| match number {
            _ if value_count > 1 => true,
            Some(number) if it.is_value() => it.is_preferred(other, number),
            _ => !it.is_optional() || it.words.start < other.words.start,
        };
        let find_rival =
            |&field: &usize| mentions.iter().copied().find(|it| it.has_only_field(field));
        let rivals: Option<Vec<_>> = other.conditions.keys().map(find_rival).collect();
        let is_inside_text = |it: &Mention| {
            it.words != other.words
                && it.contains_mention(other)
                && it.words.clone().all(|word| is_text(&word))
        };
        // `grand cherokee` never names a Cherokee.
        let is_split = mentions.iter().any(|it| other.contains_mention(it));
        if !is_split && all.iter().any(is_inside_text) {
            continue;
        } else if let Some(rivals) = rivals.filter(|_| !is_split) {
            if !rivals.iter().all(is_preferred) {
                return None;
            }
            ignored.push(other);
            continue;
        } else if !other.is_value() || word_count - other.words.start > MAX_VALUE_WORD_COUNT {
            return None;
        }
        unfinished.push(other);
    }
    let unfinished = unfinished.into_iter().min_by_key(|it| it.words.start);
    Some(Reading { mentions, ignored, unfinished })
}

/// Whether the reading with `mentions` may take the `common` one as a value.
fn is_confirmed(common: &Mention, mentions: &[&Mention], all: &[Mention]) -> bool {
    let is_rival =
        |it: &Mention| !it.is_optional() && it.shares_field(common) && !it.overlaps_mention(common);
    let can_confirm = |it: &&Mention| {
        it.is_value()
            && !it.has_same_fields(common)
            && (it.has_first_field() || common.has_first_field())
    };
    !all.iter().any(is_rival) && mentions.iter().any(can_confirm)
}
