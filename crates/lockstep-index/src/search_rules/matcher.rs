//! The rules that are active at one time, indexed by their conditions.

use std::collections::BTreeMap;
use std::sync::Arc;

use itertools::Itertools;
use lockstep_types::TimestampMicros;

use super::definition::{PinAction, ScaleAction, SearchRule, format_scalar, parse_time};
use crate::analysis::normalize_text;
use crate::filter::{Filter, IdSet, Literal};

/// Returns the distinct runs of letters and digits in `text`, in lower case and without accents.
pub fn split_words(text: &str) -> Vec<String> {
    let text = normalize_text(text);
    let words = text.split(|it: char| !it.is_alphanumeric()).filter(|word| !word.is_empty());
    words.sorted_unstable().dedup().map(str::to_owned).collect()
}

/// A scale action, which selects the documents that have one of `ids` and match `filter`.
pub struct ActiveScale {
    pub weight: f64,
    pub index_uid: Option<String>,
    pub ids: Option<Arc<IdSet>>,
    pub filter: Option<Filter>,
    pub max_hits: Option<usize>,
    /// The paths that must be ranges in the index that the action names.
    pub ranges: Vec<String>,
}

pub struct ActiveRule {
    pub uid: Arc<str>,
    pub pins: Vec<PinAction>,
    pub scales: Vec<ActiveScale>,
    is_query_empty: Option<bool>,
    words: Vec<String>,
    filter_values: Vec<(String, Literal)>,
}

impl ActiveRule {
    fn new(uid: &str, rule @ SearchRule { conditions, actions, .. }: &SearchRule) -> Self {
        let activate_scale = |scale: &ScaleAction| {
            Some(ActiveScale {
                weight: scale.get_weight(),
                index_uid: scale.index_uid.clone(),
                ids: scale.ids.as_ref().map(IdSet::new),
                filter: scale.parse_filter().ok()?,
                max_hits: scale.max_hits,
                ranges: rule.list_ranges(scale.index_uid.as_deref()),
            })
        };
        let values = conditions.filter.iter().flat_map(|filter| filter.values.iter().flatten());
        let parse_value = |(path, value): (&String, _)| {
            Some((path.clone(), Literal::new(&format_scalar(value)?, false)))
        };
        let query = conditions.query.as_ref();
        Self {
            uid: uid.into(),
            pins: actions.pin.clone().unwrap_or_default(),
            scales: actions.scale.iter().flatten().filter_map(activate_scale).collect(),
            is_query_empty: query.and_then(|query| query.is_empty),
            words: query
                .and_then(|query| query.words.as_deref())
                .map(split_words)
                .unwrap_or_default(),
            filter_values: values.filter_map(parse_value).collect(),
        }
    }

    /// `words` are sorted.
    fn matches_search(&self, words: &[String], filter: Option<&Filter>) -> bool {
        self.is_query_empty.is_none_or(|is_empty| is_empty == words.is_empty())
            && self.words.iter().all(|word| words.binary_search(word).is_ok())
            && (self.filter_values.iter())
                .all(|(path, value)| filter.is_some_and(|it| it.compares_with(path, value)))
    }
}

#[derive(Default)]
pub(super) struct RuleMatcher {
    /// In order of precedence, and then of uid.
    rules: Vec<ActiveRule>,
    /// The indexes of the rules, by their longest word. Those without words have the empty one.
    rules_by_word: foldhash::HashMap<String, Vec<usize>>,
    pub next_boundary: Option<TimestampMicros>,
}

impl RuleMatcher {
    pub fn new(rules: &BTreeMap<String, Arc<SearchRule>>, time: TimestampMicros) -> Self {
        let mut matcher = Self::default();
        let rules = rules.iter().filter(|(_, rule)| rule.active);
        for (uid, rule) in rules.sorted_by_key(|(_, it)| (it.precedence.is_none(), it.precedence)) {
            let window = rule.conditions.time.clone().unwrap_or_default();
            let [start, end] = [window.start, window.end].map(|text| parse_time(&text?).ok());
            let boundaries = [start, end, matcher.next_boundary].into_iter().flatten();
            matcher.next_boundary = boundaries.filter(|boundary| *boundary > time).min();
            if start.is_none_or(|start| start <= time) && end.is_none_or(|end| time < end) {
                let rule = ActiveRule::new(uid, rule);
                let word = rule.words.iter().max_by_key(|word| word.len()).cloned();
                let indexes = matcher.rules_by_word.entry(word.unwrap_or_default()).or_default();
                indexes.push(matcher.rules.len());
                matcher.rules.push(rule);
            }
        }
        matcher
    }

    pub fn find_rules(&self, query: &str, filter: Option<&Filter>) -> Vec<&ActiveRule> {
        let words = if self.rules.is_empty() { Vec::new() } else { split_words(query) };
        let keys = words.iter().map(String::as_str).chain([""]);
        let indexes = keys.filter_map(|word| self.rules_by_word.get(word)).flatten();
        let indexes = indexes.filter(|&&index| self.rules[index].matches_search(&words, filter));
        indexes.sorted_unstable().map(|&index| &self.rules[index]).collect()
    }
}
