//! Reads words of a query as the values of an element, such as a year, a make and a model.
//!
//! 1. A *mention* is consecutive words that spell a value, or a number within the span of a range. Of
//!    overlapping ones, the longest stays.
//! 2. A value is *common* if fewer than half of the documents with it in their title have it in an
//!    element. It stays text unless no other mention has its field, and some element has it together
//!    with a mentioned value of the first field. A common value of the first field needs any other.
//! 3. Two or more mentions that name two fields or ranges become a condition, unless the whole query
//!    is a part number. Mentions of one field are alternatives.
//!
//! Each step asks its [`Probe`]s at once, because on a partitioned index that takes a round.

use std::collections::BTreeMap;
use std::ops::Range;

use itertools::Itertools;
use lockstep_index::columns::normalize_facet_text;
use lockstep_index::filter::{format_name, format_value};
use lockstep_index::{ElementAttribute, IndexView, Settings};
use lockstep_types::ApiError;

use super::words::{Word, WordSpan, list_spans, list_words, remove_words, split_words};
use super::{Finding, Probe};
use crate::SearchRequest;

#[derive(Clone, Debug)]
pub(crate) struct Interpretation {
    /// The other words.
    pub text: String,
    /// The `appliedFilter`.
    pub filter: String,
}

/// Returns one finding for each probe. A coordinator's may be empty placeholders.
type RunProbes<'r> = &'r mut dyn FnMut(Vec<Probe>) -> Result<Vec<Finding>, ApiError>;

struct Mention {
    words: Range<usize>,
    /// By the index of each field or range that has the value, the condition on it.
    conditions: BTreeMap<usize, String>,
    /// The values of its fields, without those of ranges.
    spellings: Vec<String>,
    is_common: bool,
}

impl Mention {
    fn format_condition(&self) -> String {
        format_alternatives(self.conditions.values())
    }

    fn has_first_field(&self) -> bool {
        self.conditions.contains_key(&0) && !self.spellings.is_empty()
    }

    fn shares_field(&self, other: &Self) -> bool {
        self.conditions.keys().any(|field| other.conditions.contains_key(field))
    }
}

fn format_alternatives<'c>(conditions: impl Iterator<Item = &'c String>) -> String {
    match &Vec::from_iter(conditions.unique())[..] {
        [condition] => (*condition).clone(),
        conditions => format!("({})", conditions.iter().join(" OR ")),
    }
}

/// Whether `mentions` are enough for a condition.
fn names_two_fields(mentions: &[Mention]) -> bool {
    mentions.len() > 1 && !mentions.iter().flat_map(|it| it.conditions.keys()).all_equal()
}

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
    for (array, declaration) in &index.settings().element_attributes {
        let reader = ArrayReader { settings: index.settings(), request, array, declaration };
        let mut mentions = reader.find_mentions(&words, is_taken.clone(), run_probes)?;
        if !names_two_fields(&mentions) {
            continue;
        } else if reader.mark_common_values(&mut mentions, run_probes)? {
            return Ok(None);
        }
        reader.remove_common_values(&mut mentions, run_probes)?;
        if names_two_fields(&mentions) {
            mentions.iter().for_each(|mention| is_taken[mention.words.clone()].fill(true));
            filters.push(reader.format_filter(&mentions));
        }
    }
    Ok((!filters.is_empty()).then(|| Interpretation {
        text: remove_words(&request.query, &words, |index| is_taken[index]),
        filter: filters.join(" AND "),
    }))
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

    /// Whether the request's own filter could compare the field `name`.
    fn is_usable(&self, name: &str) -> bool {
        let path = self.format_path(name);
        self.settings.get_filterable_features(&path).is_some_and(|it| it.filter.equality)
            && !self.request.restrictions.excluded.contains(&path)
    }

    /// Returns the mentions among the `words` that are not taken, in the order of the query.
    fn find_mentions(
        &self,
        words: &[Word],
        mut is_taken: Vec<bool>,
        run_probes: RunProbes,
    ) -> Result<Vec<Mention>, ApiError> {
        let ElementAttribute { query_fields, ranges } = self.declaration;
        let spans = list_spans(words);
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
            for ((name, bounds), field) in ranges.iter().zip(query_fields.len()..) {
                let is_excluded =
                    self.request.restrictions.excluded.contains(&self.format_path(name));
                if !is_excluded && bounds.iter().all(|bound| self.is_usable(bound)) {
                    probes.extend(
                        ["<=", ">="].map(|it| self.create_bound_probe(bounds, it, integer)),
                    );
                    numbers.push((number, field, format!("{} = {integer}", format_name(name))));
                }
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
        for ((number, field, condition), pair) in
            numbers.into_iter().zip(findings[fields.len()..].chunks(2))
        {
            if pair.iter().all(Finding::exists) {
                add_condition(number, field, condition, &[]);
            }
        }
        let take_words = |mention: &Mention| {
            let flags = &mut is_taken[mention.words.clone()];
            (!flags.contains(&true)).then(|| flags.fill(true)).is_some()
        };
        Ok(candidates.into_values().filter(take_words).sorted_by_key(|it| it.words.start).collect())
    }

    /// Asks whether either of `bounds` compares with `integer` by `operator` in some element.
    fn create_bound_probe(&self, bounds: &[String; 2], operator: &str, integer: i64) -> Probe {
        let format_condition = |bound: &String| {
            format!("{} {operator} {integer}", format_name(&self.format_path(bound)))
        };
        Probe::Match {
            path: self.array.into(),
            filter: bounds.iter().map(format_condition).join(" OR "),
        }
    }

    /// Returns whether the whole query is a part number.
    fn mark_common_values(
        &self,
        mentions: &mut [Mention],
        run_probes: RunProbes,
    ) -> Result<bool, ApiError> {
        // A number that a range has is read as such, whatever the titles say.
        let field_count = self.declaration.query_fields.len();
        let is_value = |it: &&mut Mention| it.conditions.keys().all(|&field| field < field_count);
        let values = Vec::from_iter(mentions.iter_mut().filter(is_value));
        let probes = values.iter().map(|mention| Probe::Titles {
            path: self.array.into(),
            filter: self.format_element(&mention.format_condition()),
            spellings: mention.spellings.clone(),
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

    fn remove_common_values(
        &self,
        mentions: &mut Vec<Mention>,
        run_probes: RunProbes,
    ) -> Result<(), ApiError> {
        let is_candidate = |mention: &Mention| {
            !mention.is_common
                || !mentions.iter().any(|it| !it.is_common && it.shares_field(mention))
        };
        let can_confirm = |(common, other): &(usize, usize)| {
            let (common, other) = (&mentions[*common], &mentions[*other]);
            common.is_common
                && !other.spellings.is_empty()
                && common.conditions.keys().ne(other.conditions.keys())
                && (common.has_first_field() || other.has_first_field())
                && [common, other].into_iter().all(is_candidate)
        };
        let pairs = (0..mentions.len()).cartesian_product(0..mentions.len());
        let pairs = Vec::from_iter(pairs.filter(can_confirm));
        let create_probe = |&(common, other): &(usize, usize)| {
            let [common, other] = [common, other].map(|it| mentions[it].format_condition());
            let filter = self.format_element(&format!("{common} AND {other}"));
            Probe::Match { path: self.array.into(), filter }
        };
        if !pairs.is_empty() {
            let findings = run_probes(pairs.iter().map(create_probe).collect())?;
            for (&(common, _), _) in pairs.iter().zip(findings).filter(|(_, it)| it.exists()) {
                // In `chevrolet spark spark plug`, only the first is the model.
                let is_repeated =
                    |it: &Mention| !it.is_common && it.shares_field(&mentions[common]);
                mentions[common].is_common &= mentions.iter().any(is_repeated);
            }
        }
        mentions.retain(|mention| !mention.is_common);
        Ok(())
    }

    fn format_filter(&self, mentions: &[Mention]) -> String {
        // A mention of several fields is a condition by itself.
        let groups = mentions.iter().into_group_map_by(|mention| {
            let fields = Vec::from_iter(mention.conditions.keys().copied());
            (fields, (mention.conditions.len() > 1).then(|| mention.format_condition()))
        });
        let mut conditions = groups.into_iter().sorted_by(|left, right| left.0.cmp(&right.0)).map(
            |(_, mentions)| {
                format_alternatives(mentions.iter().flat_map(|it| it.conditions.values()))
            },
        );
        self.format_element(&conditions.join(" AND "))
    }
}
