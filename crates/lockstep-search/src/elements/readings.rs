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

    fn has_first_field(&self) -> bool {
        self.conditions.contains_key(&0) && self.is_value()
    }

    fn has_only_field(&self, field: usize) -> bool {
        self.conditions.keys().eq([&field])
    }

    fn has_same_fields(&self, other: &Self) -> bool {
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

    /// Whether both can be in one reading, which has one value for each field.
    fn is_compatible(&self, other: &Self) -> bool {
        !self.overlaps_mention(other) && (self.conditions.len() > 1 || !self.has_same_fields(other))
    }
}

pub(super) struct Reading<'m> {
    /// In the order of the query.
    pub mentions: Vec<&'m Mention>,
    /// The first value that contradicts them unless the query is still being typed.
    pub unfinished: Option<&'m Mention>,
}

impl Reading<'_> {
    /// Iterates over the indexes of its words, ascending.
    pub fn iterate_words(&self) -> impl Iterator<Item = usize> {
        self.mentions.iter().flat_map(|mention| mention.words.clone())
    }

    pub fn has_same_words(&self, other: &Self) -> bool {
        self.iterate_words().eq(other.iterate_words())
    }
}

/// Whether two of `mentions` are enough for a condition.
pub(super) fn names_two_fields<'m>(mentions: impl Iterator<Item = &'m Mention> + Clone) -> bool {
    mentions.tuple_combinations().any(|(left, right)| left.is_compatible(right))
}

/// Lists the readings with the most mentions first, and then by their earliest and longest mentions.
pub(super) fn list_readings(all: &[Mention], word_count: usize) -> Vec<Reading<'_>> {
    let sorted = all.iter().sorted_by_key(|it| (it.words.start, Reverse(it.words.end)));
    let sorted = Vec::from_iter(sorted);
    let subsets =
        (2..=all.len()).rev().flat_map(|count| sorted.iter().copied().combinations(count));
    let readings = subsets.filter_map(|mentions| create_reading(mentions, all, word_count));
    readings.take(MAX_READING_COUNT).collect()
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
    let mut unfinished = Vec::new();
    for other in all.iter().filter(|it| !it.is_optional()) {
        if !other.words.clone().any(|word| is_text(&word)) {
            continue;
        }
        // In `civic ex`, the first model is the vehicle. A later one needs another value, such as its make.
        let is_field_named = |&field: &usize| {
            let is_preferred = |it: &Mention| it.words.start < other.words.start || value_count > 1;
            mentions.iter().any(|it| it.has_only_field(field) && is_preferred(it))
        };
        let is_inside_text = |it: &Mention| {
            it.words != other.words
                && it.contains_mention(other)
                && it.words.clone().all(|word| is_text(&word))
        };
        // `grand cherokee` never names a Cherokee.
        let is_split = mentions.iter().any(|it| other.contains_mention(it));
        if !is_split
            && (other.conditions.keys().all(is_field_named) || all.iter().any(is_inside_text))
        {
            continue;
        } else if !other.is_value() || word_count - other.words.start > MAX_VALUE_WORD_COUNT {
            return None;
        }
        unfinished.push(other);
    }
    Some(Reading { mentions, unfinished: unfinished.into_iter().min_by_key(|it| it.words.start) })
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
