//! Converts costs to `_rankingScore` and `_rankingScoreDetails`.

use lockstep_index::columns::SortKey;
use lockstep_index::{RankingRule, Settings};
use serde_json::{Map, Value, json};

use super::positions::{MAX_POSITION_PENALTY, MAX_PROXIMITY_PENALTY};
use super::rules::{Cost, Rule, RuleSet, TextRule};
use super::{RankedHit, is_displayed};
use crate::query::{NodeKind, Query, TermMask};

/// The value of a hit under consecutive text rules, or under one sort rule.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum RuleScore<'a> {
    /// From 0 to 1. Higher ranks earlier.
    Relevance(f64),
    Sort(SortKey<'a>),
}

/// A penalty out of `max_penalty + 1` possible ones.
#[derive(Clone, Copy, Default)]
struct Rank {
    penalty: u64,
    max_penalty: u64,
}

impl Rank {
    /// Subdivides each step of `self` by `next`.
    fn combine_with(self, next: Self) -> Self {
        let step_count = next.max_penalty + 1;
        Self {
            penalty: self.penalty * step_count + next.penalty,
            max_penalty: self.max_penalty * step_count + next.max_penalty,
        }
    }

    fn to_score(self) -> f64 {
        (self.max_penalty + 1 - self.penalty) as f64 / (self.max_penalty + 1) as f64
    }
}

pub(super) struct ScoreModel<'a> {
    pub settings: &'a Settings,
    pub query: &'a Query,
    pub rules: &'a RuleSet,
    pub term_sets: &'a [TermMask],
}

impl ScoreModel<'_> {
    fn get_rank(&self, cost: Cost, rule: TextRule) -> Rank {
        let term_count =
            self.query.term_count as u64 - self.rules.get_penalty(cost, TextRule::Words);
        let terms = self
            .term_sets
            .iter()
            .copied()
            .find(|terms| u64::from(terms.count_ones()) == term_count)
            .unwrap_or_default();
        let nodes = || self.query.iterate_terms(terms);
        let max_penalty = match rule {
            TextRule::Words => {
                let phrase_word_count: usize = nodes()
                    .map(|node| {
                        if let NodeKind::Phrase(phrase) = &node.kind {
                            phrase.words.len()
                        } else {
                            0
                        }
                    })
                    .sum();
                let mandatory_count =
                    self.term_sets.last().map_or(0, |terms| terms.count_ones() as usize);
                (self.query.term_count - mandatory_count + phrase_word_count.saturating_sub(1))
                    as u64
            }
            // Splitting a word counts as a typo even if the word is too short for any other.
            TextRule::Typo => nodes()
                .filter(|node| node.kind == NodeKind::Word)
                .map(|node| u64::from(node.max_typos.max(1)))
                .sum(),
            TextRule::Proximity => {
                nodes()
                    .zip(nodes().skip(1))
                    .filter(|(left, right)| left.last_position + 1 == right.first_position)
                    .count() as u64
                    * MAX_PROXIMITY_PENALTY
            }
            TextRule::AttributeRank => {
                self.settings.searchable_attributes.len().saturating_sub(1).min(u16::MAX.into())
                    as u64
                    * term_count
            }
            TextRule::WordPosition => MAX_POSITION_PENALTY * term_count,
            TextRule::ExactAttribute => 2,
            TextRule::ExactWords => term_count,
            TextRule::Spelling => 0,
        };
        Rank { penalty: self.rules.get_penalty(cost, rule).min(max_penalty), max_penalty }
    }

    fn combine_ranks(&self, cost: Cost, rules: &[Rule]) -> f64 {
        let ranks = rules.iter().filter_map(|&rule| {
            if let Rule::Text(rule) = rule { Some(self.get_rank(cost, rule)) } else { None }
        });
        ranks.fold(Rank::default(), Rank::combine_with).to_score()
    }

    /// Never increases with `cost`.
    pub fn get_score(&self, cost: Cost) -> f64 {
        self.combine_ranks(cost, &self.rules.rules)
    }

    pub fn get_rule_scores<'h>(&self, hit: &RankedHit<'h>) -> Vec<RuleScore<'h>> {
        let groups = self
            .rules
            .rules
            .chunk_by(|left, right| matches!((left, right), (Rule::Text(_), Rule::Text(_))));
        let get_score = |rules: &[Rule]| match rules[0] {
            Rule::Sort(index) => RuleScore::Sort(hit.sort_keys[index].1),
            Rule::Text(_) => RuleScore::Relevance(self.combine_ranks(hit.cost, rules)),
        };
        groups.map(get_score).collect()
    }

    pub fn render_details(&self, hit: &RankedHit<'_>) -> Value {
        let mut details = Map::new();
        for &rule in &self.rules.rules {
            let order = details.len();
            details.extend(match rule {
                Rule::Text(rule) => self
                    .render_text_rule(hit.cost, rule, order)
                    .map(|(name, value)| (name.to_owned(), value)),
                Rule::Sort(index) => {
                    let criterion = &self.rules.sort_rules[index].criterion;
                    Some(if is_displayed(self.settings, &criterion.field) {
                        let name = format!(
                            "{}:{}",
                            criterion.field,
                            if criterion.descending { "desc" } else { "asc" }
                        );
                        (name, json!({"order": order, "value": hit.sort_keys[index].1.to_json()}))
                    } else {
                        (
                            format!("<hidden-rule-{order}>"),
                            json!({"order": order, "value": "<hidden>"}),
                        )
                    })
                }
            });
        }
        details.into()
    }

    /// Returns `None` for a rule that is rendered as part of another.
    fn render_text_rule(
        &self,
        cost: Cost,
        rule: TextRule,
        order: usize,
    ) -> Option<(&'static str, Value)> {
        let rank = self.get_rank(cost, rule);
        let score = rank.to_score();
        let has_attribute_rule = self.settings.ranking_rules.contains(&RankingRule::Attribute);
        Some(match rule {
            TextRule::Words => {
                let word_count = rank.max_penalty + 1;
                (
                    "words",
                    json!({"order": order, "matchingWords": word_count - rank.penalty, "maxMatchingWords": word_count, "score": score}),
                )
            }
            TextRule::Typo => (
                "typo",
                json!({"order": order, "typoCount": rank.penalty, "maxTypoCount": rank.max_penalty, "score": score}),
            ),
            TextRule::Proximity => ("proximity", json!({"order": order, "score": score})),
            TextRule::AttributeRank if has_attribute_rule => {
                let mut details = json!({"order": order, "attributeRankingOrderScore": score});
                if self.settings.word_position.enabled {
                    let position = self.get_rank(cost, TextRule::WordPosition);
                    details["queryWordDistanceScore"] = position.to_score().into();
                    details["score"] = rank.combine_with(position).to_score().into();
                }
                ("attribute", details)
            }
            TextRule::AttributeRank => ("attributeRank", json!({"order": order, "score": score})),
            TextRule::WordPosition if !has_attribute_rule => {
                ("wordPosition", json!({"order": order, "score": score}))
            }
            TextRule::ExactAttribute => {
                let match_type =
                    ["exactMatch", "matchesStart", "noExactMatch"][rank.penalty as usize];
                let mut details = json!({"order": order, "matchType": match_type});
                let mut combined = rank;
                if rank.penalty == rank.max_penalty {
                    let words = self.get_rank(cost, TextRule::ExactWords);
                    details["matchingWords"] = (words.max_penalty - words.penalty).into();
                    details["maxMatchingWords"] = words.max_penalty.into();
                    combined = rank.combine_with(words);
                }
                details["score"] = combined.to_score().into();
                ("exactness", details)
            }
            TextRule::WordPosition | TextRule::ExactWords | TextRule::Spelling => return None,
        })
    }
}
