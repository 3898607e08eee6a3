//! The ranking rules of one search, compiled into the layout of a [`Cost`], and what each kind of
//! match costs. journal/relevance.md has the measurements behind the numbers.

use lockstep_index::columns::MatchSet;
use lockstep_index::filter::{Filter, SplitFilter};
use lockstep_index::{ProximityPrecision, RankingRule, Settings};

use crate::query::{MatchKind, Query};
use crate::ranking::SortCriterion;
use crate::ranking::plan::sources::{Source, Zone};
use crate::request::ExcludedAttributes;

/// What decides which of the matches are hits.
#[derive(Clone, Copy)]
pub struct PageRequest<'a> {
    /// For each segment, the live documents that pass the request's and the tenant's filter.
    pub filters: Option<&'a [SplitFilter<'a>]>,
    /// Empty, or for each segment all matches that pass `filters`. They affect only the speed.
    pub matches: &'a [MatchSet<'a>],
    /// Its element conditions select the values that sort rules compare.
    pub element_filter: Option<&'a Filter>,
    pub sort: &'a [SortCriterion],
    pub score_threshold: Option<f64>,
    /// The number of hits, from the first.
    pub hit_count: usize,
    /// The matches are counted up to this number.
    pub max_total_hits: usize,
}

/// The penalties of all text rules, packed with the first rule in the highest bits and the title
/// length in the lowest. Smaller ranks earlier.
pub(crate) type Cost = u64;

/// The cost of a document that does not match.
pub(crate) const NO_MATCH: Cost = Cost::MAX;

/// The title length of a document that has no best match in its title.
pub(crate) const NO_TITLE: u8 = 15;

pub(crate) fn remove_title_length(cost: Cost) -> Cost {
    cost & !Cost::from(NO_TITLE)
}

/// Selects the points of a term.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum TermWeight {
    Ordinary,
    /// It usually names the kind of part.
    Last,
    /// Its points differ by less than a missing word loses beyond one outside the title.
    ShortPrefix,
}

impl TermWeight {
    pub fn from_query(query: &Query, term: usize) -> Self {
        match term + 1 == query.term_count {
            false => Self::Ordinary,
            true if query.ends_with_short_prefix => Self::ShortPrefix,
            true => Self::Last,
        }
    }
}

/// Points that a term loses under `words`, by its [`TermWeight`].
pub(crate) const OUTSIDE_TITLE_POINTS: [u64; 3] = [2, 4, 1];
pub(crate) const MISSING_POINTS: [u64; 3] = [5, 6, 2];
pub(crate) const OUTSIDE_CATEGORY_POINTS: [u64; 3] = [1, 2, 0];
/// What a document loses that has only the words of a complete part number. A mention loses less.
pub(crate) const WORD_READING_POINTS: u64 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum TextRule {
    /// The first part of `words`, or of `attributeRank` if a sort order precedes that.
    Points,
    MissingWords,
    Typo,
    Proximity,
    AttributeRank,
    WordPosition,
    /// The first part of `exactness`.
    Equality,
    InexactWords,
}

impl TextRule {
    const COUNT: usize = Self::InexactWords as usize + 1;

    /// Holds the largest penalty of a query with `MAX_TERM_COUNT` terms.
    fn get_bit_count(self) -> u32 {
        match self {
            Self::Equality => 1,
            Self::Proximity | Self::WordPosition => 6,
            Self::MissingWords => 7,
            Self::Typo | Self::InexactWords => 8,
            Self::Points | Self::AttributeRank => 10,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Rule {
    Text(TextRule),
    /// Index into [`RuleSet::sort_rules`].
    Sort(usize),
}

pub(crate) struct SortRule {
    pub criterion: SortCriterion,
    /// `cost >> shift` holds the text rules that precede this rule.
    pub shift: u32,
}

pub(crate) struct RuleSet {
    pub rules: Vec<Rule>,
    pub sort_rules: Vec<SortRule>,
    /// Its element conditions select the values that sort rules compare.
    pub element_filter: Option<Filter>,
    /// Categories would split the hits of a sorted search into many groups.
    pub counts_categories: bool,
    counts_number_pairs: bool,
    /// The cost of one penalty of each text rule. Zero if the rule is not used.
    units: [Cost; TextRule::COUNT],
    next_shift: u32,
}

impl RuleSet {
    pub fn new(
        settings: &Settings,
        page: &PageRequest<'_>,
        excluded: &ExcludedAttributes,
        has_terms: bool,
    ) -> Self {
        let sort = page.sort;
        let mut set = Self {
            rules: Vec::with_capacity(10),
            sort_rules: Vec::new(),
            element_filter: page.element_filter.cloned(),
            counts_categories: sort.is_empty(),
            counts_number_pairs: settings.proximity_precision == ProximityPrecision::ByWord,
            units: [0; TextRule::COUNT],
            next_shift: Cost::BITS - 2,
        };
        // Whoever sorts before `attributeRank` wants the order to span all attributes.
        let is_sort = |rule: &RankingRule| {
            rule.attribute()
                .map_or(*rule == RankingRule::Sort && !sort.is_empty(), |it| !excluded.contains(it))
        };
        let is_attribute = |rule: &&RankingRule| {
            matches!(rule, RankingRule::Attribute | RankingRule::AttributeRank)
        };
        let defers_points =
            settings.ranking_rules.iter().take_while(|rule| !is_attribute(rule)).any(is_sort);
        let word_rules = &[TextRule::Points, TextRule::MissingWords][usize::from(defers_points)..];
        for rule in &settings.ranking_rules {
            let text_rules: &[TextRule] = match rule {
                RankingRule::Words => &[],
                RankingRule::Typo => &[TextRule::Typo],
                RankingRule::Proximity => &[TextRule::Proximity],
                RankingRule::Attribute => {
                    &[TextRule::Points, TextRule::AttributeRank, TextRule::WordPosition]
                }
                RankingRule::AttributeRank => &[TextRule::Points, TextRule::AttributeRank],
                RankingRule::WordPosition => &[TextRule::WordPosition],
                RankingRule::Exactness => &[TextRule::Equality, TextRule::InexactWords],
                RankingRule::Sort => {
                    sort.iter().for_each(|criterion| {
                        set.add_sort_rule(&criterion.field, criterion.descending)
                    });
                    continue;
                }
                RankingRule::Ascending(field) | RankingRule::Descending(field) => {
                    if !excluded.contains(field) {
                        set.add_sort_rule(field, matches!(rule, RankingRule::Descending(_)));
                    }
                    continue;
                }
            };
            // `words` implicitly precedes every other text rule.
            for &rule in word_rules.iter().chain(text_rules).filter(|_| has_terms) {
                if rule != TextRule::WordPosition || settings.word_position.enabled {
                    set.add_text_rule(rule);
                }
            }
        }
        // Matching needs the count of missing words, so `words` follows if nothing has implied it.
        if has_terms {
            word_rules.iter().chain([&TextRule::Points]).for_each(|&rule| set.add_text_rule(rule));
        }
        set
    }

    fn add_text_rule(&mut self, rule: TextRule) {
        if self.get_unit(rule) == 0 {
            self.next_shift -= rule.get_bit_count();
            self.units[rule as usize] = 1 << self.next_shift;
            self.rules.push(Rule::Text(rule));
        }
    }

    fn add_sort_rule(&mut self, field: &str, descending: bool) {
        let mut criteria = self.sort_rules.iter().map(|rule| &rule.criterion);
        if criteria.all(|it| it.field != field || it.descending != descending) {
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

    #[inline]
    pub fn get_penalty(&self, cost: Cost, rule: TextRule) -> u64 {
        cost.unbounded_shr(self.get_unit(rule).trailing_zeros()) & ((1 << rule.get_bit_count()) - 1)
    }

    /// The bits of a cost that hold the penalty under `rule`.
    pub fn get_mask(&self, rule: TextRule) -> Cost {
        self.get_unit(rule) * ((1 << rule.get_bit_count()) - 1)
    }

    /// The cost of `term` for the documents of `source`, which are in `zone`.
    pub fn get_term_cost(
        &self,
        query: &Query,
        term: usize,
        source: &Source<'_>,
        zone: Zone,
    ) -> Cost {
        let weight = TermWeight::from_query(query, term);
        // The last term carries the cost of a complete part number, and the loss of its other reading.
        match (source.coverage.is_part_number, weight) {
            (true, TermWeight::Ordinary) => 0,
            (true, _) => self.get_match_cost(source.kind, zone, TermWeight::Last),
            (false, _) => {
                let is_charged = query.has_word_reading && weight != TermWeight::Ordinary;
                self.get_match_cost(source.kind, zone, weight)
                    + u64::from(is_charged) * WORD_READING_POINTS * self.get_unit(TextRule::Points)
            }
        }
    }

    fn get_match_cost(&self, kind: MatchKind, zone: Zone, weight: TermWeight) -> Cost {
        let (outside_points, is_last_term) =
            (OUTSIDE_TITLE_POINTS[weight as usize], weight != TermWeight::Ordinary);
        let zone_points = if zone.title_length > 0 { 0 } else { outside_points };
        let (points, typo_count, inexactness) = match kind {
            MatchKind::Verbatim => (zone_points, 0, 0),
            MatchKind::Equivalent => (zone_points, 0, 1),
            MatchKind::ShortPrefix => (zone_points, 0, 2),
            MatchKind::Prefix => (zone_points.max(1), 0, 2),
            MatchKind::AttachedNumberPrefix if zone.title_length > 0 => (outside_points - 1, 0, 2),
            MatchKind::NumberPrefix | MatchKind::AttachedNumberPrefix => (outside_points + 1, 0, 2),
            MatchKind::OneTypo => (outside_points, 1, 2),
            MatchKind::TwoTypos => (outside_points, 2, 2),
            MatchKind::Code => (0, 0, 0),
            MatchKind::RespelledCode => (0, 0, 1),
            MatchKind::PaddedCode => (0, 0, 2),
            MatchKind::RespelledSize => (is_last_term.into(), 0, 1),
            MatchKind::CodePrefix => (is_last_term.into(), 0, 2),
            MatchKind::PartialCode => (2, 0, 1),
            MatchKind::PartialCodePrefix => (3, 0, 2),
            MatchKind::Mention => (4, 0, 0),
        };
        let points =
            if weight == TermWeight::ShortPrefix { points.min(outside_points) } else { points };
        // A whole part number names the part as its title does.
        let rank = match kind {
            MatchKind::Code | MatchKind::RespelledCode | MatchKind::PaddedCode => 0,
            MatchKind::RespelledSize => 1,
            _ => zone.rank,
        };
        points * self.get_unit(TextRule::Points)
            + typo_count * self.get_unit(TextRule::Typo)
            + u64::from(rank) * self.get_unit(TextRule::AttributeRank)
            + inexactness * self.get_unit(TextRule::InexactWords)
    }

    pub fn get_missing_cost(&self, weight: TermWeight) -> Cost {
        MISSING_POINTS[weight as usize] * self.get_unit(TextRule::Points)
            + self.get_unit(TextRule::MissingWords)
    }

    pub fn get_category_cost(&self, weight: TermWeight) -> Cost {
        OUTSIDE_CATEGORY_POINTS[weight as usize] * self.get_unit(TextRule::Points)
    }

    /// The cost of two neighboring terms that do not stand side by side.
    pub fn get_pair_cost(&self, has_number: bool) -> Cost {
        match has_number {
            true => self.get_unit(TextRule::Proximity) * u64::from(self.counts_number_pairs),
            false => self.get_unit(TextRule::WordPosition),
        }
    }
}
