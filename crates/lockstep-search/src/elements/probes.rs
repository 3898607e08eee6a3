//! What the interpretation of a query reads from the documents.
//!
//! Each answer covers the live documents and elements that the tenant may see, and the answers of
//! partitions add up. So it depends on neither the segment layout, nor the shards, nor other tenants.

use std::borrow::Cow;
use std::cell::LazyCell;
use std::collections::BTreeSet;

use croaring::Bitmap;
use itertools::Itertools;
use lockstep_index::analysis::{AttributeRole, Namespace, Phrase, TokenList};
use lockstep_index::columns::{CountCache, Vocabulary};
use lockstep_index::filter::{Filter, WorkScale, format_name, format_value};
use lockstep_index::text::{is_union_field, radix_sort_by_key};
use lockstep_index::{IndexView, SegmentView, get_top_level_name};
use lockstep_types::{ApiError, WorkContext};
use serde::{Deserialize, Serialize};

use super::{ERROR_CODE, create_rules};
use crate::query::{Pattern, QueryOptions, QueryText};
use crate::request::Restrictions;

/// The charge for testing whether an element has one value.
const VALUE_TEST_UNITS: u64 = 2000;
/// This many values are tested together, and one by one only if an element has any of them.
const VALUE_CHUNK_LENGTH: usize = 64;

/// A `filter` is a condition on the array at `path`, or on the array that holds `path`.
#[derive(Clone, Hash, Serialize, Deserialize)]
pub(crate) enum Probe {
    /// The spellings of the values at `path` that have one of `keys`.
    Values { path: String, keys: Vec<String> },
    /// Whether a document matches.
    Match { path: String, filter: String },
    /// The documents with one of `spellings` in their title, and those of them that match.
    Titles { path: String, filter: String, spellings: Vec<String> },
    /// Whether a document has `query` as a complete part number.
    PartNumber { query: String },
    /// The spellings of the field `name` in the elements of `array` that satisfy `condition`.
    ElementValues { array: String, name: String, condition: String },
}

impl Probe {
    /// The cluster version from which every shard can decode it.
    pub fn get_min_cluster_version(&self) -> u32 {
        if matches!(self, Self::ElementValues { .. }) { 5 } else { 0 }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Finding {
    /// Each with the index of its key.
    pub spellings: BTreeSet<(usize, String)>,
    /// Of a probe that asks whether, the first is positive or zero.
    pub counts: [u64; 2],
}

impl Finding {
    /// Adds the answer of another partition.
    pub fn add_finding(&mut self, other: Self) {
        self.spellings.extend(other.spellings);
        self.counts = [0, 1].map(|index| self.counts[index] + other.counts[index]);
    }

    pub fn exists(&self) -> bool {
        self.counts[0] > 0
    }
}

struct Prober<'a> {
    index: &'a IndexView,
    restrictions: &'a Restrictions,
    /// The top-level fields that the tenant's filter reads.
    tenant_fields: BTreeSet<String>,
    work: &'a WorkContext,
}

/// Answers `probes` for the local documents of `index`.
pub(crate) fn run_probes(
    index: &IndexView,
    restrictions: &Restrictions,
    probes: &[Probe],
    work: &WorkContext,
) -> Result<Vec<Finding>, ApiError> {
    let mut tenant_fields = BTreeSet::new();
    restrictions.filter.iter().try_for_each(|filter| {
        filter.visit_paths(|path, _| {
            tenant_fields.insert(get_top_level_name(path).to_owned());
            Ok(())
        })
    })?;
    let prober = Prober { index, restrictions, tenant_fields, work };
    probes.iter().map(|probe| prober.run_probe(probe)).collect()
}

impl Prober<'_> {
    fn run_probe(&self, probe: &Probe) -> Result<Finding, ApiError> {
        self.work.check_cancellation()?;
        let parse_filter = |text| Filter::parse(text, ERROR_CODE);
        let mut finding = Finding::default();
        match probe {
            Probe::Values { path, keys } => {
                let mut candidates = BTreeSet::new();
                for segment in self.index.segments() {
                    let vocabulary = Vocabulary::new(segment, path);
                    for (number, key) in keys.iter().enumerate() {
                        candidates.extend(vocabulary.iterate_spellings(key).map(|it| (number, it)));
                    }
                }
                for (number, spelling) in candidates {
                    let create_filter = || Ok(Some(Filter::from_spelling(path, &spelling)));
                    if self.has_match(path, (path, &spelling), create_filter) {
                        finding.spellings.insert((number, spelling.into_owned()));
                    }
                }
            }
            Probe::Match { path, filter } => {
                finding.counts[0] = self.has_match(path, probe, || parse_filter(filter)).into();
            }
            Probe::Titles { path, filter, spellings } => {
                self.work.charge_units(WorkScale::new(self.index).get_text_units(false))?;
                finding.counts =
                    self.count_titles(probe, (path, spellings), || parse_filter(filter));
            }
            Probe::PartNumber { query } => finding.counts[0] = self.has_part_number(query)?.into(),
            Probe::ElementValues { array, name, condition } => {
                let (path, segments) = (format!("{array}.{name}"), self.index.segments().iter());
                let vocabularies = Vec::from_iter(segments.map(|it| Vocabulary::new(it, &path)));
                let spellings = vocabularies.iter().flat_map(Vocabulary::iterate_all_spellings);
                let spellings = Vec::from_iter(BTreeSet::from_iter(spellings));
                let has_any_value = |values: &[Cow<'_, str>]| {
                    self.has_match(array, (probe, values), || {
                        let (array, name) = (format_name(array), format_name(name));
                        let values = values.iter().map(|it| format_value(it)).join(", ");
                        let text = format!("{array}.{{{condition} AND {name} IN [{values}]}}");
                        Filter::parse(&text, ERROR_CODE)
                    })
                };
                for chunk in spellings.chunks(VALUE_CHUNK_LENGTH) {
                    self.work.charge_units(VALUE_TEST_UNITS * chunk.len() as u64)?;
                    if has_any_value(chunk) {
                        let found = chunk.chunks(1).filter(|it| has_any_value(it));
                        finding.spellings.extend(found.map(|it| (0, it[0].to_string())));
                    }
                }
            }
        }
        Ok(finding)
    }

    fn list_read_fields<'p>(&'p self, path: &'p str) -> Vec<&'p str> {
        self.tenant_fields.iter().map(String::as_str).chain([path]).collect()
    }

    /// Returns the intersection of the tenant's filter and `condition` on the visible elements. After
    /// an error nothing matches, and resolving the request fails.
    fn restrict_filter(&self, condition: Option<Filter>) -> Result<Option<Filter>, ApiError> {
        let rules = create_rules(self.index.settings(), self.restrictions);
        rules.resolve_separately(self.restrictions.filter.as_ref(), condition)
    }

    fn create_cache<'p>(
        &self,
        question: impl std::hash::Hash,
        fields: &'p [&str],
    ) -> CountCache<'p> {
        let Restrictions { filter, hidden_arrays, excluded, .. } = self.restrictions;
        CountCache::new(self.index, (question, filter, hidden_arrays, excluded), fields)
    }

    /// `question` identifies the result of `create_filter`.
    fn has_match(
        &self,
        path: &str,
        question: impl std::hash::Hash,
        create_filter: impl FnOnce() -> Result<Option<Filter>, ApiError>,
    ) -> bool {
        let (fields, filter) =
            (self.list_read_fields(path), LazyCell::new(|| self.restrict_filter(create_filter()?)));
        let cache = self.create_cache(question, &fields);
        self.index.segments().iter().any(|segment| {
            let has_match = |it: &Filter| !it.bind_segment(segment).evaluate_prefix(1).is_empty();
            cache.test_segment(segment, || filter.iter().flatten().any(has_match))
        })
    }

    fn count_titles(
        &self,
        probe: &Probe,
        (path, spellings): (&str, &[String]),
        create_filter: impl FnOnce() -> Result<Option<Filter>, ApiError>,
    ) -> [u64; 2] {
        let fields = self.list_read_fields(path);
        let (cache, mut totals) = (self.create_cache(probe, &fields), [0; 2]);
        let filters = LazyCell::new(|| {
            let filters = [Ok(None), create_filter()];
            filters.map(|it| it.and_then(|filter| self.restrict_filter(filter)))
        });
        for segment in self.index.segments() {
            let counts = cache.count_segment(segment, |universe| {
                let titles = cache.find_documents(segment, || self.find_titles(segment, spellings));
                let titles = titles.and(universe);
                [0, 1].map(|index| match (!titles.is_empty()).then(|| filters[index].as_ref()) {
                    Some(Ok(Some(it))) => {
                        it.bind_segment(segment).select_documents(&titles).cardinality()
                    }
                    Some(Ok(None)) => titles.cardinality(),
                    None | Some(Err(_)) => 0,
                })
            });
            totals = [0, 1].map(|index| totals[index] + counts[index]);
        }
        totals
    }

    /// Returns the documents whose title has the words of one of `spellings` in sequence.
    fn find_titles(&self, segment: &SegmentView, spellings: &[String]) -> Bitmap {
        let (mut tokens, mut documents) = (TokenList::default(), Bitmap::new());
        for spelling in spellings {
            self.index.tokenizer().tokenize(spelling, &mut tokens);
            let pattern = Pattern::Phrase(Phrase::from_tokens(tokens.iter()));
            documents |= self.find_pattern(segment, &pattern, |role| role.title_length > 0);
        }
        documents
    }

    fn has_part_number(&self, query: &str) -> Result<bool, ApiError> {
        let text = QueryText::parse(query, QueryOptions::from_index(self.index));
        let Some(query) = text.build_part_number_query() else { return Ok(false) };
        for segment in self.index.segments() {
            let pattern = &query.alternatives[0].pattern;
            let mut documents = self.find_pattern(segment, pattern, |role| role.is_part_number);
            documents &= segment.live();
            if documents.is_empty() {
                continue;
            }
            let tenant = self.restrict_filter(None)?;
            if tenant
                .is_none_or(|it| !it.bind_segment(segment).select_documents(&documents).is_empty())
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the documents with a term or phrase in a searchable field whose role satisfies
    /// `is_selected`, deleted ones included.
    fn find_pattern(
        &self,
        segment: &SegmentView,
        pattern: &Pattern,
        is_selected: impl Fn(AttributeRole) -> bool,
    ) -> Bitmap {
        let (reader, mut occurrences, mut lists) = (segment.text(), Vec::new(), Vec::new());
        let find_word = |word: &str| reader.find_terms(Namespace::Words, word, false);
        let terms = match pattern {
            Pattern::Term { namespace, text, is_prefix } => {
                reader.find_terms(*namespace, text, *is_prefix)
            }
            Pattern::Phrase(Phrase { words, .. }) if words.len() > 1 => {
                let words = words.iter().map(|(word, offset)| Some((find_word(word)?, *offset)));
                let words = words.collect::<Option<Vec<_>>>();
                words.inspect(|words| reader.append_phrase_occurrences(words, &mut occurrences));
                None
            }
            Pattern::Phrase(phrase) => phrase.words.first().and_then(|(word, _)| find_word(word)),
            Pattern::Split(_) | Pattern::Typos { .. } => None,
        };
        if let Some(terms) = terms {
            occurrences.extend(reader.iterate_inline(terms));
            reader.append_lists(terms, &mut lists);
        } else if occurrences.is_empty() {
            return Bitmap::new();
        }
        let (roles, unsearched) =
            (self.index.get_text_roles(segment), self.restrictions.get_unsearched());
        let is_field_selected = |field: u32| {
            !is_union_field(field)
                && roles[field as usize].is_searched
                && is_selected(roles[field as usize])
                && !unsearched.contains_field(&reader.get_fields()[field as usize].name)
        };
        occurrences.retain(|occurrence| is_field_selected(occurrence.field));
        let mut ordinals = Vec::from_iter(occurrences.iter().map(|occurrence| occurrence.ordinal));
        for list in lists.iter().filter(|list| is_field_selected(list.label.field)) {
            list.append_ordinals(0..segment.document_count(), &mut ordinals);
        }
        radix_sort_by_key(&mut ordinals, |&ordinal| ordinal);
        Bitmap::of(&ordinals)
    }
}
