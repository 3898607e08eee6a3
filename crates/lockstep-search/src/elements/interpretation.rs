//! Reads words of a query as the values of an element, such as a year, a make and a model.
//!
//! 1. A *mention* is consecutive words that spell a value, or a number that a range may have.
//! 2. A value is *common* if fewer than half of the documents with it in their title have it in an
//!    element.
//! 3. A *reading* is two or more mentions with one value for each field. The first that some element
//!    satisfies becomes the condition, with its alternatives, unless the whole query is a part number.
//! 4. A *completion* is a vehicle that the end of the query may still become. It widens the condition.
//! 5. If the mentions contradict every element, the query stays text and requires all its words.
//!
//! Each step asks its [`Probe`]s at once, because on a partitioned index that takes a round.

use std::collections::BTreeMap;

use itertools::Itertools;
use lockstep_index::columns::normalize_facet_text;
use lockstep_index::filter::{format_name, format_value};
use lockstep_index::{ElementAttribute, IndexView, Settings};
use lockstep_types::ApiError;

use super::completions::{Completion, list_completions};
use super::readings::{MAX_MENTION_COUNT, Mention, Reading, list_readings, names_two_fields};
use super::words::{Word, WordSpan, list_spans, list_words, remove_words, split_words};
use super::{Finding, Probe};
use crate::SearchRequest;
use crate::ranking::MatchingStrategy;

/// Catalogs write these lower and upper bounds for "none", so they do not make every number a year.
const PLACEHOLDER_BOUNDS: [i64; 2] = [0, 9999];
/// A number outside the stored bounds is at most this far from a bound of its element.
const MAX_BOUND_DISTANCE: i64 = 30;
/// A final word of at most this many letters may start any word, so it adds no alternative.
const MAX_PREFIX_LENGTH: usize = 2;

#[derive(Clone, Debug)]
pub(crate) struct Interpretation {
    /// The other words.
    pub text: String,
    /// The `appliedFilter`.
    pub filter: Option<String>,
    /// The text has a value that `filter` lacks. A hit without that word would fit another element.
    pub requires_all_words: bool,
}

/// Returns one finding for each probe. A coordinator's may be empty placeholders.
type RunProbes<'r> = &'r mut dyn FnMut(Vec<Probe>) -> Result<Vec<Finding>, ApiError>;

/// `false` proves that `request` has no interpretation.
pub(crate) fn may_interpret(settings: &Settings, request: &SearchRequest) -> bool {
    let has_fields = |it: &ElementAttribute| it.query_fields.len() + it.ranges.len() > 1;
    settings.element_attributes.values().any(has_fields)
        && request.interprets_query != Some(false)
        && split_words(&request.query).nth(1).is_some()
}

pub(crate) fn interpret_query(
    index: &IndexView,
    request: &SearchRequest,
    run_probes: RunProbes,
) -> Result<Option<Interpretation>, ApiError> {
    let words = list_words(index, &request.query);
    let (mut is_taken, mut filters) = (vec![false; words.len()], Vec::new());
    let mut requires_all_words = false;
    for (array, declaration) in &index.settings().element_attributes {
        let reader = ArrayReader { settings: index.settings(), request, array, declaration };
        let mut mentions = reader.find_mentions(&words, &is_taken, run_probes)?;
        if !names_two_fields(mentions.iter()) {
            continue;
        } else if reader.mark_common_values(&words, &mut mentions, run_probes)? {
            return Ok(None);
        }
        mentions.retain(|it| it.is_value() || !it.is_common);
        let readings = list_readings(&mentions, words.len());
        let (selected, completions) = reader.select_readings(&words, &readings, run_probes)?;
        if let Some(first) = selected.first() {
            first.iterate_words().for_each(|word| is_taken[word] = true);
            requires_all_words |= first.unfinished.is_some();
            let mut conditions =
                Vec::from_iter(selected.iter().map(|it| format_conjunction(&it.mentions)));
            conditions.extend(reader.list_other_models(&words, &selected, run_probes)?);
            for completion in completions {
                match completion {
                    Completion::Value(condition) => conditions.push(condition),
                    Completion::Year(condition) => {
                        let last = words.len() - 1;
                        is_taken[last] |=
                            !reader.may_be_size(&words[last], &condition, run_probes)?;
                    }
                }
            }
            filters.push(reader.format_element(&conditions.iter().unique().join(" OR ")));
        } else if names_two_fields(mentions.iter().filter(|it| !it.is_optional())) {
            requires_all_words = true;
        }
    }
    Ok((!filters.is_empty() || requires_all_words).then(|| Interpretation {
        text: remove_words(&request.query, &words, |index| is_taken[index]),
        filter: (!filters.is_empty()).then(|| filters.join(" AND ")),
        requires_all_words,
    }))
}

/// Joins the conditions of `mentions` in the order of their fields.
pub(super) fn format_conjunction(mentions: &[&Mention]) -> String {
    let sorted = mentions.iter().sorted_by(|a, b| a.conditions.keys().cmp(b.conditions.keys()));
    sorted.map(|mention| mention.format_condition()).unique().join(" AND ")
}

/// Returns the condition that `integer` is near an end of the range `name`, other than a placeholder.
fn format_proximity_condition(name: &str, bounds: &[String; 2], integer: i64) -> String {
    let outside = [integer - MAX_BOUND_DISTANCE - 1, integer + MAX_BOUND_DISTANCE + 1];
    let [lower, upper] = [0, 1].map(|side| {
        let (name, bound) = (format_name(name), format_name(&bounds[side]));
        format!("{name} != {} AND {bound} != {}", outside[side], PLACEHOLDER_BOUNDS[side])
    });
    format!("(({lower}) OR ({upper}))")
}

struct ArrayReader<'a> {
    settings: &'a Settings,
    request: &'a SearchRequest,
    array: &'a str,
    declaration: &'a ElementAttribute,
}

impl ArrayReader<'_> {
    fn format_path(&self, name: &str) -> String {
        [self.array, name].join(".")
    }

    fn format_element(&self, condition: &str) -> String {
        format!("{}.{{{condition}}}", format_name(self.array))
    }

    /// Iterates over the usable ranges, each with its index among the fields, its name and its bounds.
    fn iterate_ranges(&self) -> impl Iterator<Item = (usize, &String, &[String; 2])> {
        let ElementAttribute { query_fields, ranges } = self.declaration;
        let ranges = (query_fields.len()..).zip(ranges).map(|(field, it)| (field, it.0, it.1));
        ranges.filter(|(_, name, bounds)| {
            !self.request.restrictions.excluded.contains(&self.format_path(name))
                && bounds.iter().all(|bound| self.is_usable(bound))
        })
    }

    /// Whether the request's own filter could compare the field `name`.
    fn is_usable(&self, name: &str) -> bool {
        let path = self.format_path(name);
        self.settings.get_filterable_features(&path).is_some_and(|it| it.filter.equality)
            && !self.request.restrictions.excluded.contains(&path)
    }

    /// Returns the mentions among the `words` that are not taken. They may overlap.
    fn find_mentions(
        &self,
        words: &[Word],
        is_taken: &[bool],
        run_probes: RunProbes,
    ) -> Result<Vec<Mention>, ApiError> {
        let query_fields = &self.declaration.query_fields;
        let mut spans = list_spans(words);
        spans.retain(|span| !is_taken[span.words.clone()].contains(&true));
        let keys = Vec::from_iter(spans.iter().map(|span| span.key.clone()));
        let fields =
            Vec::from_iter(query_fields.iter().enumerate().filter(|it| self.is_usable(it.1)));
        let mut probes = Vec::from_iter(
            fields
                .iter()
                .map(|it| Probe::Values { path: self.format_path(it.1), keys: keys.clone() }),
        );
        let mut numbers = Vec::new();
        for (number, WordSpan { words: span, .. }) in spans.iter().enumerate() {
            let integer =
                (span.len() == 1).then(|| words[span.start].parse_integer(&self.request.query));
            let Some(integer) = integer.flatten() else { continue };
            for (field, name, bounds) in self.iterate_ranges() {
                probes.extend(self.create_bound_probes(bounds, integer));
                numbers.push((number, field, name, bounds, integer));
            }
        }
        let findings = run_probes(probes)?;

        let mut candidates = BTreeMap::<usize, Mention>::new();
        let mut add_condition = |number: usize, field, condition, spellings: &[&String]| {
            let mention = candidates.entry(number).or_insert_with(|| Mention {
                words: spans[number].words.clone(),
                conditions: BTreeMap::new(),
                spellings: Vec::new(),
                is_common: false,
                proximity_condition: None,
            });
            mention.conditions.insert(field, condition);
            mention.spellings.extend(spellings.iter().copied().cloned());
        };
        for (&(field, name), finding) in fields.iter().zip(&findings) {
            for (number, entries) in &finding.spellings.iter().chunk_by(|entry| entry.0) {
                let spellings =
                    entries.map(|entry| &entry.1).unique_by(|it| normalize_facet_text(it));
                let spellings = Vec::from_iter(spellings);
                let values = spellings.iter().map(|spelling| format_value(spelling)).join(", ");
                let condition = match spellings.len() {
                    1 => format!("{} = {values}", format_name(name)),
                    _ => format!("{} IN [{values}]", format_name(name)),
                };
                add_condition(number, field, condition, &spellings);
            }
        }
        let mut outside_numbers = Vec::new();
        for ((number, field, name, bounds, integer), pair) in
            numbers.into_iter().zip(findings[fields.len()..].chunks(2))
        {
            let condition = format!("{} = {integer}", format_name(name));
            if pair.iter().all(Finding::exists) {
                add_condition(number, field, condition, &[]);
            } else {
                outside_numbers.push(Mention {
                    words: spans[number].words.clone(),
                    conditions: [(field, condition)].into(),
                    spellings: Vec::new(),
                    is_common: false,
                    proximity_condition: Some(format_proximity_condition(name, bounds, integer)),
                });
            }
        }
        Ok(candidates.into_values().chain(outside_numbers).take(MAX_MENTION_COUNT).collect())
    }

    /// Asks whether some element has one of `bounds` at most `integer`, and whether one at least that.
    fn create_bound_probes(&self, bounds: &[String; 2], integer: i64) -> [Probe; 2] {
        let [lowest, highest] = PLACEHOLDER_BOUNDS;
        let paths =
            bounds.each_ref().map(|bound| format_name(&self.format_path(bound)).to_string());
        let format_lower =
            |path| format!("{path} < {lowest} OR {path} {} TO {integer}", lowest + 1);
        let format_upper = |path| {
            format!("{path} {integer} TO {} OR {path} >= {}", highest - 1, integer.max(highest + 1))
        };
        [paths.iter().map(format_lower).join(" OR "), paths.iter().map(format_upper).join(" OR ")]
            .map(|filter| Probe::Match { path: self.array.into(), filter })
    }

    /// Returns whether the whole query is a part number.
    fn mark_common_values(
        &self,
        words: &[Word],
        mentions: &mut [Mention],
        run_probes: RunProbes,
    ) -> Result<bool, ApiError> {
        // A number between the stored bounds is read as such, whatever the titles say.
        let field_count = self.declaration.query_fields.len();
        let is_value = |it: &Mention| it.conditions.keys().all(|&field| field < field_count);
        let may_be_common = |it: &&mut Mention| is_value(it) || it.proximity_condition.is_some();
        let values = Vec::from_iter(mentions.iter_mut().filter(may_be_common));
        let probes = values.iter().map(|mention| Probe::Titles {
            path: self.array.into(),
            filter: self.format_element(&mention.format_condition()),
            spellings: match mention.is_value() {
                true => mention.spellings.clone(),
                false => vec![self.request.query[words[mention.words.start].bytes.clone()].into()],
            },
        });
        let part_number = Probe::PartNumber { query: self.request.query.clone() };
        let findings = run_probes(probes.chain([part_number]).collect())?;
        for (mention, Finding { counts: [title_count, fitting_count], .. }) in
            values.into_iter().zip(&findings)
        {
            mention.is_common = 2 * fitting_count < *title_count;
        }
        Ok(findings.last().is_some_and(Finding::exists))
    }

    /// Returns the first of `readings` that some element satisfies, its satisfied alternatives, and their
    /// satisfied completions. That is usually the very first, so all but its alternatives wait for a second round.
    fn select_readings<'r, 'm>(
        &self,
        words: &[Word],
        readings: &'r [Reading<'m>],
        run_probes: RunProbes,
    ) -> Result<(Vec<&'r Reading<'m>>, Vec<Completion>), ApiError> {
        let batches: (Vec<_>, _) =
            (0..readings.len()).partition(|&index| readings[index].is_alternative(&readings[0]));
        let (mut results, mut completions) = (vec![None; readings.len()], Vec::new());
        let ranges = Vec::from_iter(self.iterate_ranges().map(|(_, name, _)| name.as_str()));
        let names = (&self.declaration.query_fields[..], &ranges[..]);
        for batch in <[_; 2]>::from(batches).into_iter().filter(|batch| !batch.is_empty()) {
            let conditions =
                Vec::from_iter(batch.iter().map(|&it| self.list_conditions(words, &readings[it])));
            let candidates = batch.iter().flat_map(|&index| {
                list_completions((&self.request.query, words), &readings[index], names)
                    .map(move |it| (index, it))
            });
            let candidates = Vec::from_iter(candidates);
            let all_conditions =
                conditions.iter().flatten().chain(candidates.iter().map(|it| it.1.get_condition()));
            let probes = all_conditions.map(|condition| Probe::Match {
                path: self.array.into(),
                filter: self.format_element(condition),
            });
            let findings = run_probes(probes.collect())?;
            let mut answers = findings.iter().map(Finding::exists);
            for (index, conditions) in batch.into_iter().zip(&conditions) {
                let answers = Vec::from_iter(answers.by_ref().take(conditions.len()));
                results[index] = Some(matches!(answers[..], [true, ..] | [_, true, false]));
            }
            completions
                .extend(candidates.into_iter().zip(answers).filter(|it| it.1).map(|it| it.0));
            if results.iter().find(|result| **result != Some(false)) != Some(&None) {
                break;
            }
        }
        let satisfied = readings.iter().zip(results).filter(|it| it.1 == Some(true));
        let mut selected = Vec::from_iter(satisfied.map(|it| it.0));
        let Some(&first) = selected.first().filter(|it| it.mentions.len() > 1) else {
            return Ok(Default::default());
        };
        let is_ignored_prefix = |mention: &&Mention| {
            self.is_short_prefix(words, mention)
                && first.ignored.iter().any(|it| it.words == mention.words)
        };
        selected
            .retain(|it| it.is_alternative(first) && !it.mentions.iter().any(is_ignored_prefix));
        completions.retain(|it| selected.iter().any(|&other| std::ptr::eq(other, &readings[it.0])));
        Ok((selected, completions.into_iter().map(|it| it.1).collect()))
    }

    /// Whether `word`, which starts a year that satisfies `condition`, stays text. It does if the request
    /// requires all words or a title has it, as `Wiper blade 20 in` has the end of `honda civic 20`.
    fn may_be_size(
        &self,
        word: &Word,
        condition: &str,
        run_probes: RunProbes,
    ) -> Result<bool, ApiError> {
        if self.request.matching_strategy == MatchingStrategy::All {
            return Ok(true);
        }
        let probe = Probe::Titles {
            path: self.array.into(),
            filter: self.format_element(condition),
            spellings: vec![self.request.query[word.bytes.clone()].into()],
        };
        Ok(run_probes(vec![probe])?.iter().any(Finding::exists))
    }

    /// Whether `mention` may only start a word, as the `e` of `2015 mercedes c e` starts `engine`.
    fn is_short_prefix(&self, words: &[Word], mention: &Mention) -> bool {
        let rest = &self.request.query[words[mention.words.start].bytes.start..];
        rest.len() <= MAX_PREFIX_LENGTH && rest.chars().all(char::is_alphabetic)
    }

    /// If the `selected` readings name a model and no make, lists the conditions for the ignored models
    /// of the same make, as the GTI of `2015 golf gti` is.
    fn list_other_models(
        &self,
        words: &[Word],
        selected: &[&Reading],
        run_probes: RunProbes,
    ) -> Result<Vec<String>, ApiError> {
        let (first, name) = (selected[0], self.declaration.query_fields.first());
        let model = first.mentions.iter().filter(|it| it.is_value()).exactly_one().ok();
        let model = model.filter(|it| !it.has_first_field());
        let Some((model, name)) = model.zip(name.filter(|it| self.is_usable(it))) else {
            return Ok(Vec::new());
        };
        let is_other_model =
            |it: &&&Mention| it.has_same_fields(model) && !self.is_short_prefix(words, it);
        let others = Vec::from_iter(first.ignored.iter().filter(is_other_model));
        if others.is_empty() {
            return Ok(Vec::new());
        }
        let probes = [model]
            .iter()
            .chain(&others)
            .map(|it| Probe::ElementValues {
                array: self.array.into(),
                name: name.clone(),
                condition: it.format_condition(),
            })
            .collect();
        let (findings, mut conditions) = (run_probes(probes)?, Vec::new());
        for (other, finding) in others.into_iter().zip(&findings[1..]) {
            let makes = finding.spellings.intersection(&findings[0].spellings).map(|it| &it.1);
            for (make, reading) in
                makes.unique_by(|it| normalize_facet_text(it)).cartesian_product(selected)
            {
                let numbers = reading.mentions.iter().filter(|it| !it.is_value());
                let rest = format_conjunction(&Vec::from_iter(numbers.chain([other]).copied()));
                conditions.push(format!(
                    "{} = {} AND {rest}",
                    format_name(name),
                    format_value(make)
                ));
            }
        }
        Ok(conditions)
    }

    /// Lists one or three conditions. `reading` holds if an element satisfies the first, or if one
    /// satisfies the second and none the third.
    fn list_conditions(&self, words: &[Word], reading: &Reading) -> Vec<String> {
        let (Reading { mentions, unfinished, .. }, query) = (reading, &self.request.query);
        let proximity = mentions.iter().filter_map(|it| it.proximity_condition.clone());
        let whole = [format_conjunction(mentions)].into_iter().chain(proximity).join(" AND ");
        let Some(unfinished) = unfinished else { return vec![whole] };
        // `2005 ford crown v` ends inside a longer value.
        let suffix = format_value(query[words[unfinished.words.start].bytes.start..].trim_end());
        let names = self.declaration.query_fields.iter().filter(|name| self.is_usable(name));
        let mut prefixes = (names.map(|name| format_name(name)))
            .map(|name| format!("({name} STARTS WITH {suffix} AND {name} != {suffix})"));
        let mut conditions = vec![format!("{whole} AND ({})", prefixes.join(" OR "))];
        // `2015 honda ex` may end inside any word. `2003 ford focus` does not if Ford ever had a Focus.
        let is_text = |word: &usize| !mentions.iter().any(|it| it.words.contains(word));
        let first_text_word = unfinished.words.clone().find(is_text);
        if first_text_word.is_some_and(|word| words[word].bytes.end == query.len()) {
            let values = mentions.iter().copied().filter(|it| it.is_value()).chain([*unfinished]);
            conditions.extend([whole, format_conjunction(&Vec::from_iter(values))]);
        }
        conditions
    }
}
