//! Lists the vehicles that the end of a query may still become. It reads no documents.

use std::ops::RangeInclusive;

use itertools::{Itertools, iproduct};
use lockstep_index::filter::{format_name, format_value};

use super::interpretation::format_conjunction;
use super::readings::Reading;
use super::words::{MAX_VALUE_WORD_COUNT, Word};

/// The numbers that fewer digits may start. An open bound would otherwise admit any.
const YEARS: RangeInclusive<i64> = 1900..=2099;

/// Each has the condition that some element must satisfy.
pub(super) enum Completion {
    /// The last words continue a value of the reading, as in `ford transit c`. The longer value matches too.
    Value(String),
    /// The last word starts a year of the reading, as in `honda civic 201`. It is ignored
    /// unless it may be a size.
    Year(String),
}

impl Completion {
    pub fn get_condition(&self) -> &String {
        let (Self::Value(condition) | Self::Year(condition)) = self;
        condition
    }
}

/// `fields` and `ranges` are the names of the declaration's `queryFields` and of its usable ranges.
pub(super) fn list_completions(
    (query, words): (&str, &[Word]),
    reading: &Reading,
    (fields, ranges): (&[String], &[&str]),
) -> impl Iterator<Item = Completion> + use<> {
    let is_unfinished = words.last().is_some_and(|word| word.bytes.end == query.len());
    let completions = is_unfinished.then(|| {
        [
            complete_value((query, words), reading, fields).map(Completion::Value),
            complete_year((query, words), reading, ranges).map(Completion::Year),
        ]
    });
    completions.into_iter().flatten().flatten()
}

fn complete_value(
    (query, words): (&str, &[Word]),
    reading: &Reading,
    fields: &[String],
) -> Option<String> {
    let (last, others) = reading.mentions.split_last()?;
    let tail = &words[last.words.start..];
    if !last.is_value()
        || others.is_empty()
        || !(last.words.len() + 1..=MAX_VALUE_WORD_COUNT).contains(&tail.len())
        || tail.iter().any(|word| word.is_literal)
    {
        return None;
    }
    // The query may spell the first value otherwise, as in `f150 l`.
    let rest = &query[words[last.words.end].bytes.start..];
    let names = last.conditions.keys().filter_map(|&field| fields.get(field));
    let mut prefixes =
        iproduct!(names, &last.spellings, [' ', '-']).map(|(name, spelling, separator)| {
            let prefix = format!("{spelling}{separator}{rest}");
            format!("{} STARTS WITH {}", format_name(name), format_value(&prefix))
        });
    Some(format!("{} AND ({})", format_conjunction(others), prefixes.join(" OR ")))
}

fn complete_year(
    (query, words): (&str, &[Word]),
    reading: &Reading,
    ranges: &[&str],
) -> Option<String> {
    let digits = words.last()?.parse_integer(query).filter(|it| (1..1000).contains(it))?;
    let scale = 10_i64.pow(3 - digits.ilog10());
    let (first, last) =
        ((digits * scale).max(*YEARS.start()), ((digits + 1) * scale - 1).min(*YEARS.end()));
    let follows_vehicle = reading.iterate_words().last() == words.len().checked_sub(2);
    let lacks_year = !ranges.is_empty() && reading.mentions.iter().all(|it| it.is_value());
    (first <= last && follows_vehicle && lacks_year).then(|| {
        let mut years =
            ranges.iter().map(|name| format!("{} {first} TO {last}", format_name(name)));
        format!("{} AND ({})", format_conjunction(&reading.mentions), years.join(" OR "))
    })
}
