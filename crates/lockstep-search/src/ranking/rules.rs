//! The ranking rules of one search, compiled into the layout of a [`Cost`].

use lockstep_index::{RankingRule, Settings};

use super::{MatchingStrategy, RankingRequest, SortCriterion};

/// The penalties of all text rules, packed with the first rule in the highest bits. Smaller ranks
/// earlier, and the cost of a path is the sum of the costs of its nodes and edges.
pub(super) type Cost = u64;

/// The cost of a document that does not match.
pub(super) const NO_MATCH: Cost = Cost::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum TextRule {
    Words,
    Typo,
    Proximity,
    AttributeRank,
    WordPosition,
    ExactAttribute,
    ExactWords,
    /// Breaks the last ties in favor of a part number that is spelled as in the query.
    Spelling,
}

impl TextRule {
    const COUNT: usize = Self::Spelling as usize + 1;

    /// Holds the largest penalty of a query with `MAX_TERM_COUNT` terms.
    fn get_bit_count(self) -> u32 {
        match self {
            Self::ExactAttribute => 2,
            Self::Words | Self::ExactWords | Self::Spelling => 4,
            Self::Typo | Self::Proximity => 6,
            Self::WordPosition => 7,
            Self::AttributeRank => 20,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Rule {
    Text(TextRule),
    /// Index into [`RuleSet::sort_rules`].
    Sort(usize),
}

pub(super) struct SortRule {
    pub criterion: SortCriterion,
    /// `cost >> shift` holds the text rules that precede this rule.
    pub shift: u32,
}

pub(super) struct RuleSet {
    pub rules: Vec<Rule>,
    pub sort_rules: Vec<SortRule>,
    pub element_filter: Option<lockstep_index::filter::Filter>,
    /// The cost of one penalty of each text rule. Zero if the rule is not used.
    units: [Cost; TextRule::COUNT],
    next_shift: u32,
}

impl RuleSet {
    pub fn new(settings: &Settings, request: &RankingRequest<'_>, has_terms: bool) -> Self {
        let mut set = Self {
            rules: Vec::with_capacity(10),
            sort_rules: Vec::new(),
            element_filter: request.element_filter.cloned(),
            units: [0; TextRule::COUNT],
            next_shift: Cost::BITS - 2,
        };
        for rule in &settings.ranking_rules {
            let text_rules: &[TextRule] = match rule {
                RankingRule::Words => &[],
                RankingRule::Typo => &[TextRule::Typo],
                RankingRule::Proximity => &[TextRule::Proximity],
                RankingRule::Attribute => &[TextRule::AttributeRank, TextRule::WordPosition],
                RankingRule::AttributeRank => &[TextRule::AttributeRank],
                RankingRule::WordPosition => &[TextRule::WordPosition],
                RankingRule::Exactness => {
                    &[TextRule::ExactAttribute, TextRule::ExactWords, TextRule::Spelling]
                }
                RankingRule::Sort => {
                    request.sort.iter().for_each(|criterion| {
                        set.add_sort_rule(&criterion.field, criterion.descending)
                    });
                    continue;
                }
                RankingRule::Ascending(field) | RankingRule::Descending(field) => {
                    set.add_sort_rule(field, matches!(rule, RankingRule::Descending(_)));
                    continue;
                }
            };
            // `words` implicitly precedes every other text rule.
            for &rule in [TextRule::Words].iter().chain(text_rules) {
                let is_enabled = match rule {
                    TextRule::Words => request.matching_strategy != MatchingStrategy::All,
                    TextRule::WordPosition => settings.word_position.enabled,
                    _ => true,
                };
                if has_terms && is_enabled && set.get_unit(rule) == 0 {
                    set.next_shift -= rule.get_bit_count();
                    set.units[rule as usize] = 1 << set.next_shift;
                    set.rules.push(Rule::Text(rule));
                }
            }
        }
        set
    }

    fn add_sort_rule(&mut self, field: &str, descending: bool) {
        if self.sort_rules.iter().all(|rule| rule.criterion.field != field) {
            self.rules.push(Rule::Sort(self.sort_rules.len()));
            self.sort_rules.push(SortRule {
                criterion: SortCriterion { field: field.to_owned(), descending },
                shift: self.next_shift,
            });
        }
    }

    #[inline]
    pub fn get_unit(&self, rule: TextRule) -> Cost {
        self.units[rule as usize]
    }

    pub fn get_penalty(&self, cost: Cost, rule: TextRule) -> u64 {
        cost.checked_div(self.get_unit(rule)).unwrap_or(0) & ((1 << rule.get_bit_count()) - 1)
    }

    /// Whether only `words` precedes `typo`, so that typos need no lookup while documents without
    /// them fill the page.
    pub fn is_ordered_by_typos(&self) -> bool {
        self.rules.iter().find(|&&rule| rule != Rule::Text(TextRule::Words))
            == Some(&Rule::Text(TextRule::Typo))
    }
}
