//! Converts costs to `_rankingScore` and `_rankingScoreDetails`.

use std::rc::Rc;

use lockstep_index::columns::SortKey;
use lockstep_index::{RankingRule, Settings};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

use super::rules::{
    Cost, MISSING_POINTS, NO_TITLE, OUTSIDE_CATEGORY_POINTS, OUTSIDE_TITLE_POINTS, Rule, RuleSet,
    TermWeight, TextRule, WORD_READING_POINTS,
};
use crate::query::{Query, TermMask, iterate_terms};
use crate::ranking::{RankedHit, is_displayed};

/// What a hit with any penalty loses for a query of one word. Longer queries say more about the
/// part, so the loss falls with the square of their length.
const IMPERFECTION_LOSS: f64 = 0.12;
/// What a complete part number loses for other separators, and again for other zeros. That is less
/// than any other penalty of any query, so that the part wins a federation.
const RESPELLING_LOSS: f64 = 1e-5;
/// The least score of a hit that has every word outside its title: for one word, and for several.
/// These keep thresholds that were chosen for Meilisearch meaningful.
const COMPLETE_MATCH_SCORES: [f64; 2] = [0.6, 0.9];

/// The value of a hit under consecutive text rules, or under one sort rule.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum RuleScore<'a> {
    /// From 0 to 1. Higher ranks earlier.
    Relevance(f64),
    Sort(#[serde(borrow)] SortKey<'a>),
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

pub(crate) struct ScoreModel<'a> {
    pub settings: &'a Settings,
    pub query: Rc<Query>,
    pub category_terms: TermMask,
    pub rules: RuleSet,
}

impl ScoreModel<'_> {
    /// What a hit loses if each term loses `points`, and is outside its categories.
    fn sum_points(&self, points: [u64; 3]) -> u64 {
        let sum = |terms: TermMask, points: [u64; 3]| -> u64 {
            iterate_terms(terms)
                .map(|term| points[TermWeight::from_query(&self.query, term) as usize])
                .sum()
        };
        sum(self.query.get_all_terms(), points)
            + sum(self.category_terms, OUTSIDE_CATEGORY_POINTS)
            + u64::from(self.query.has_word_reading) * WORD_READING_POINTS
    }

    fn get_rank(&self, cost: Cost, rule: TextRule) -> Rank {
        let (query, term_count) = (&self.query, self.query.term_count as u64);
        let max_penalty = match rule {
            TextRule::Points => self.sum_points(MISSING_POINTS),
            TextRule::MissingWords => term_count - 1,
            // Joining or splitting counts as a typo even if a word is too short for any other.
            TextRule::Typo => {
                term_count
                    + query.typo_candidates.iter().filter(|it| it.max_typos > 1).count() as u64
            }
            TextRule::Proximity => query.number_pairs.count_ones().into(),
            TextRule::AttributeRank => {
                self.settings.searchable_attributes.len().min(15) as u64 * term_count
            }
            TextRule::WordPosition => query.word_pairs.count_ones().into(),
            TextRule::Equality => 1,
            TextRule::InexactWords => 2 * term_count,
        };
        Rank { penalty: self.rules.get_penalty(cost, rule).min(max_penalty), max_penalty }
    }

    /// The score under `rules`, and then under the title length if `counts_length`.
    fn combine_ranks(&self, cost: Cost, rules: &[Rule], counts_length: bool) -> f64 {
        let ranks = rules.iter().filter_map(|&rule| {
            if let Rule::Text(rule) = rule { Some(self.get_rank(cost, rule)) } else { None }
        });
        let mut rank = ranks.fold(Rank::default(), Rank::combine_with);
        if rank.penalty == 0 {
            return 1.0;
        } else if self.query.is_part_number && self.rules.get_penalty(cost, TextRule::Points) == 0 {
            return 1.0
                - RESPELLING_LOSS * self.rules.get_penalty(cost, TextRule::InexactWords) as f64;
        } else if counts_length {
            rank = rank.combine_with(Rank {
                penalty: cost & Cost::from(NO_TITLE),
                max_penalty: NO_TITLE.into(),
            });
        }
        // Two straight lines, which meet at the last hit that can have every word.
        let (term_count, share) = (self.query.term_count, rank.to_score());
        let best_score = 1.0 - IMPERFECTION_LOSS / term_count.pow(2) as f64;
        let complete_score = COMPLETE_MATCH_SCORES[usize::from(term_count > 1)];
        let [complete_points, max_points] =
            [OUTSIDE_TITLE_POINTS, MISSING_POINTS].map(|it| self.sum_points(it) as f64);
        let complete_share = (max_points - complete_points) / (max_points + 1.0);
        match (share - complete_share) / (1.0 - complete_share) {
            position @ 0.0.. => complete_score + (best_score - complete_score) * position,
            _ => complete_score * share / complete_share,
        }
    }

    /// Never increases with `cost`.
    pub fn get_score(&self, cost: Cost) -> f64 {
        self.combine_ranks(cost, &self.rules.rules, true)
    }

    pub fn get_rule_scores<'h>(&self, hit: &RankedHit<'h>) -> Vec<RuleScore<'h>> {
        let groups = self
            .rules
            .rules
            .chunk_by(|left, right| matches!((left, right), (Rule::Text(_), Rule::Text(_))));
        let get_score = |rules: &[Rule]| match rules[0] {
            Rule::Sort(index) => RuleScore::Sort(hit.sort_keys[index].1),
            Rule::Text(_) => RuleScore::Relevance(self.combine_ranks(
                hit.cost,
                rules,
                rules.last() == self.rules.rules.last(),
            )),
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
            TextRule::MissingWords => {
                let word_count = self.query.term_count as u64;
                let matching_count = word_count - rank.penalty;
                let points = self.rules.get_penalty(cost, TextRule::Points);
                (
                    "words",
                    json!({"order": order, "matchingWords": matching_count, "maxMatchingWords": word_count, "lostPoints": points, "score": score}),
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
            TextRule::Equality => {
                let words = self.get_rank(cost, TextRule::InexactWords);
                let match_type = ["exactMatch", "noExactMatch"][rank.penalty as usize];
                (
                    "exactness",
                    json!({"order": order, "matchType": match_type, "score": rank.combine_with(words).to_score()}),
                )
            }
            TextRule::WordPosition | TextRule::Points | TextRule::InexactWords => {
                return None;
            }
        })
    }
}
