//! A brute-force model of text matching and ranking.
//!
//! It compares every word of every document with the query and enumerates every path, and shares
//! no code with the engine.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use itertools::Itertools;

pub const FIELDS: [&str; 3] = ["text.sku", "text.name", "text.description"];
const PART_NUMBER_FIELD: usize = 0;

#[derive(Clone)]
pub struct Document {
    pub id: u64,
    /// For each field, its values as lists of words.
    pub values: [Vec<Vec<String>>; 3],
    pub price: u64,
    pub group: u64,
}

#[derive(Clone, Debug)]
pub struct ModelSettings {
    pub rules: Vec<&'static str>,
    pub weights: [u64; 3],
    pub synonyms: BTreeMap<String, Vec<String>>,
    pub field_without_typos: Option<usize>,
    pub is_proximity_by_attribute: bool,
    pub has_part_numbers: bool,
}

#[derive(Clone, Debug)]
pub struct Term {
    pub words: Vec<String>,
    pub is_phrase: bool,
}

#[derive(Debug)]
pub struct ModelQuery {
    pub terms: Vec<Term>,
    pub negation: Option<Vec<String>>,
    pub ends_with_prefix: bool,
    pub strategy: &'static str,
    pub searched_fields: Range<usize>,
    pub max_price: u64,
    pub is_sorted: bool,
    pub is_distinct: bool,
}

struct Token<'a> {
    text: &'a str,
    field: usize,
    position: usize,
    is_last: bool,
    /// This word and the following ones of its value.
    rest: &'a [String],
}

fn list_tokens<'a>(document: &'a Document, fields: Range<usize>) -> Vec<Token<'a>> {
    let mut tokens = Vec::new();
    for field in fields {
        let (first_token, mut position) = (tokens.len(), 0);
        for words in &document.values[field] {
            for (index, text) in words.iter().enumerate() {
                tokens.push(Token {
                    text,
                    field,
                    position: position + index,
                    is_last: false,
                    rest: &words[index..],
                });
            }
            position += words.len() + 7;
        }
        if (1..=12).contains(&(tokens.len() - first_token)) {
            tokens.last_mut().unwrap().is_last = true;
        }
    }
    tokens
}

/// The edit distance with transpositions, plus one if the first characters differ.
fn count_typos(query: &str, word: &str, is_prefix: bool) -> u64 {
    let (query, word) = (query.as_bytes(), word.as_bytes());
    let mut distances = vec![vec![0; word.len() + 1]; query.len() + 1];
    for (row, column) in (0..=query.len()).cartesian_product(0..=word.len()) {
        let mut best = (row + column) as u64;
        if row > 0 && column > 0 {
            best = distances[row - 1][column - 1] + u64::from(query[row - 1] != word[column - 1]);
            best = best.min(distances[row - 1][column] + 1).min(distances[row][column - 1] + 1);
        }
        if row > 1
            && column > 1
            && (query[row - 1], query[row - 2]) == (word[column - 2], word[column - 1])
        {
            best = best.min(distances[row - 2][column - 2] + 1);
        }
        distances[row][column] = best;
    }
    let ends = &distances[query.len()][if is_prefix { 1 } else { word.len() }..];
    ends.iter().min().unwrap() + u64::from(query[0] != word[0])
}

fn strip_leading_zeros(text: &str) -> String {
    let runs =
        text.as_bytes().chunk_by(|left, right| left.is_ascii_digit() == right.is_ascii_digit());
    runs.map(|run| str::from_utf8(run).unwrap().trim_start_matches('0')).collect()
}

#[derive(Clone, Copy)]
struct Match {
    field: usize,
    start: usize,
    end: usize,
    ends_field: bool,
    /// Proximity does not count if the match is swapped with its neighbor.
    is_ordered: bool,
    is_exact: bool,
    typo_count: u64,
}

impl Match {
    fn from_token(token: &Token<'_>, is_exact: bool, typo_count: u64) -> Self {
        let Token { field, position, is_last, .. } = *token;
        Self {
            field,
            start: position,
            end: position,
            ends_field: is_last,
            is_ordered: false,
            is_exact,
            typo_count,
        }
    }
}

fn match_phrase(
    tokens: &[Token<'_>],
    words: &[String],
    is_exact: bool,
    typo_count: u64,
) -> Vec<Match> {
    let starts = tokens.iter().enumerate().filter(|(_, token)| token.rest.starts_with(words));
    let create_match = |(index, token): (usize, &Token<'_>)| Match {
        start: token.position,
        is_ordered: true,
        ..Match::from_token(&tokens[index + words.len() - 1], is_exact, typo_count)
    };
    starts.map(create_match).collect()
}

fn match_part_number(tokens: &[Token<'_>], key: &str, is_prefix: bool) -> Vec<Match> {
    let mut matches = Vec::new();
    for token in tokens.iter().filter(|token| token.field == PART_NUMBER_FIELD) {
        let starts_value = !tokens
            .iter()
            .any(|other| other.field == token.field && other.position + 1 == token.position);
        let is_digit = |offset: usize| token.text.as_bytes()[offset].is_ascii_digit();
        let boundaries = (0..token.text.len())
            .filter(|&offset| offset == 0 || is_digit(offset) != is_digit(offset - 1));
        let keys = boundaries
            .map(|offset| (strip_leading_zeros(&token.rest.concat()[offset..]), offset.min(1)));
        let keys = keys.filter(|(text, offset)| text.len() >= 3 || (starts_value && *offset == 0));
        for (text, offset) in keys.chain([(token.text.to_owned(), 0)]) {
            if text == key || (is_prefix && text.starts_with(key)) {
                let position = token.position + offset;
                matches.push(Match {
                    start: position,
                    end: position,
                    ..Match::from_token(token, text == key, 0)
                });
            }
        }
    }
    matches
}

/// One interpretation of consecutive terms, with its matches in each document.
struct Node {
    terms: Range<usize>,
    positions: Range<usize>,
    is_part_number: bool,
    matches: Vec<Vec<Match>>,
}

struct Model<'a> {
    settings: &'a ModelSettings,
    query: &'a ModelQuery,
    tokens: Vec<Vec<Token<'a>>>,
    nodes: Vec<Node>,
}

impl Model<'_> {
    fn match_words(&self, words: &[String], is_prefix: bool) -> Vec<Vec<Match>> {
        let text = words.concat();
        let max_typos = (u64::from(text.len() >= 5) + u64::from(text.len() >= 9))
            .saturating_sub(words.len() as u64 - 1);
        let splits = (1..text.len())
            .rev()
            .map(|offset| vec![text[..offset].to_owned(), text[offset..].to_owned()]);
        let count_documents = |split: &Vec<String>| {
            self.tokens
                .iter()
                .filter(|tokens| tokens.iter().any(|token| token.rest.starts_with(split)))
                .count()
        };
        let split = splits.max_by_key(count_documents).filter(|split| split != words);
        let synonyms = self.settings.synonyms.get(&words.join(" ")).into_iter().flatten();
        let synonyms =
            synonyms.map(|synonym| (synonym.split(' ').map(str::to_owned).collect_vec(), 0));
        let phrases = synonyms.chain(split.map(|split| (split, 1))).collect_vec();
        let mut typo_counts = HashMap::new();
        let match_document = |tokens: &'_ Vec<Token<'_>>| {
            let mut matches = phrases
                .iter()
                .flat_map(|(phrase, typo_count)| match_phrase(tokens, phrase, false, *typo_count))
                .collect_vec();
            for token in tokens {
                if !typo_counts.contains_key(token.text) {
                    typo_counts
                        .insert(token.text.to_owned(), count_typos(&text, token.text, is_prefix));
                }
                let typo_count = typo_counts[token.text];
                let is_derived = typo_count > 0 || words.len() > 1;
                if typo_count <= max_typos
                    && !(is_derived && self.settings.field_without_typos == Some(token.field))
                {
                    let is_exact = !is_derived && token.text == text;
                    let is_ordered = is_prefix && text.len() <= 2 && !is_exact;
                    matches.push(Match {
                        is_ordered,
                        ..Match::from_token(token, is_exact, typo_count)
                    });
                }
            }
            matches
        };
        self.tokens.iter().map(match_document).collect()
    }

    fn add_nodes(&mut self, terms: Range<usize>) {
        let query = self.query;
        let words =
            query.terms[terms.clone()].iter().flat_map(|term| term.words.clone()).collect_vec();
        let first_position: usize =
            query.terms[..terms.start].iter().map(|term| term.words.len()).sum();
        let positions = first_position..first_position + words.len();
        let create_node = |is_part_number, matches| Node {
            terms: terms.clone(),
            positions: positions.clone(),
            is_part_number,
            matches,
        };
        let is_prefix = query.ends_with_prefix && terms.end == query.terms.len();
        if query.terms[terms.clone()].iter().any(|term| term.is_phrase) {
            if terms.len() == 1 {
                self.nodes.push(create_node(
                    false,
                    self.tokens
                        .iter()
                        .map(|tokens| match_phrase(tokens, &words, true, 0))
                        .collect(),
                ));
            }
            return;
        }
        if words.len() <= 3 {
            self.nodes.push(create_node(false, self.match_words(&words, is_prefix)));
        }
        let key = strip_leading_zeros(&words.concat());
        if self.settings.has_part_numbers && !key.is_empty() {
            self.nodes.push(create_node(
                true,
                self.tokens
                    .iter()
                    .map(|tokens| match_part_number(tokens, &key, is_prefix && key.len() >= 3))
                    .collect(),
            ));
        }
    }

    fn list_term_sets(&self) -> Vec<Vec<usize>> {
        let get_priority = |term: usize| {
            let is_match = |&document: &usize| {
                self.nodes
                    .iter()
                    .any(|node| node.terms.contains(&term) && !node.matches[document].is_empty())
            };
            match self.query.strategy {
                _ if self.query.terms[term].is_phrase => None,
                "last" => Some(term),
                "frequency" => {
                    Some((0..self.tokens.len()).filter(is_match).count().wrapping_sub(1))
                }
                _ => None,
            }
        };
        let priorities = (0..self.query.terms.len()).map(get_priority).collect_vec();
        let limits = priorities.iter().sorted().dedup();
        limits
            .map(|limit| priorities.iter().positions(|priority| priority <= limit).collect())
            .collect()
    }

    fn list_paths(&self, document: usize, terms: &[usize]) -> Vec<Vec<&Node>> {
        if terms.is_empty() {
            return vec![Vec::new()];
        }
        let nodes = self.nodes.iter().filter(|node| {
            !node.matches[document].is_empty()
                && terms.starts_with(&node.terms.clone().collect_vec())
        });
        nodes
            .flat_map(|node| {
                self.list_paths(document, &terms[node.terms.len()..])
                    .into_iter()
                    .map(move |rest| [vec![node], rest].concat())
            })
            .collect()
    }

    fn compute_proximity(&self, left: &Match, right: &Match) -> u64 {
        match right.start as i64 - left.end as i64 {
            _ if left.field != right.field => 3,
            _ if self.settings.is_proximity_by_attribute => 0,
            distance @ 1..=3 => distance as u64 - 1,
            distance @ -2..=-1 if !left.is_ordered && !right.is_ordered => distance.unsigned_abs(),
            _ => 3,
        }
    }

    /// The penalties of `path` under each rule. `exact_nodes` are those that a field is compared with.
    fn compute_penalties(
        &self,
        index: usize,
        document: &Document,
        path: &[&Node],
        exact_nodes: &[&Node],
    ) -> Vec<u64> {
        let mut matches = path.iter().map(|node| node.matches[index].clone()).collect_vec();
        let count_joins =
            |node: &Node| if node.is_part_number { 0 } else { node.terms.len() as u64 - 1 };
        let mut penalties = Vec::new();
        for &rule in &self.settings.rules {
            let get_penalty = |node: &Node, found: &Match| match rule {
                "typo" => found.typo_count + count_joins(node),
                "proximity" => count_joins(node),
                "attributeRank" => self.settings.weights[found.field] * node.terms.len() as u64,
                "wordPosition" => compute_position_penalty(node, found.start),
                "exactness" if !found.is_exact => node.terms.len() as u64,
                _ => 0,
            };
            let mut total = 0;
            for (node, matches) in path.iter().zip(&mut matches) {
                let best = matches.iter().map(|found| get_penalty(node, found)).min().unwrap();
                matches.retain(|found| {
                    !matches!(rule, "typo" | "exactness") || get_penalty(node, found) == best
                });
                total += best;
            }
            match rule {
                "words" => {
                    total = (self.query.terms.len()
                        - path.iter().map(|node| node.terms.len()).sum::<usize>())
                        as u64
                }
                "sort" if self.query.is_sorted => total = document.price,
                "group:desc" => total = u64::MAX - document.group,
                "exactness" => penalties.push(compute_exact_attribute_penalty(index, exact_nodes)),
                "proximity" => {
                    for right in (1..path.len()).filter(|&right| {
                        path[right - 1].positions.end == path[right].positions.start
                    }) {
                        let pairs = matches[right - 1].iter().cartesian_product(&matches[right]);
                        total += pairs
                            .map(|(left, right)| self.compute_proximity(left, right))
                            .min()
                            .unwrap();
                    }
                }
                _ => {}
            }
            penalties.push(total);
            penalties.extend(
                (rule == "exactness")
                    .then(|| path.iter().filter(|node| node.is_part_number).count() as u64),
            );
        }
        penalties
    }
}

fn compute_position_penalty(node: &Node, position: usize) -> u64 {
    let rounded = if position < 16 {
        position
    } else if position < 24 {
        24
    } else {
        position.next_power_of_two()
    };
    let distances = (0..node.terms.len()).map(|offset| {
        rounded.abs_diff(node.positions.start) + if node.is_part_number { 0 } else { offset }
    });
    distances
        .map(|distance| {
            [1, 2, 5, 8, 12, 17, 25, 65, 257, 1025].partition_point(|&start| start <= distance)
                as u64
        })
        .sum()
}

fn compute_exact_attribute_penalty(document: usize, nodes: &[&Node]) -> u64 {
    let has_match = |node: &Node, predicate: &dyn Fn(&Match) -> bool| {
        node.matches[document].iter().any(|found| found.is_exact && predicate(found))
    };
    let is_aligned = |(term, node): (usize, &&Node)| {
        node.terms.start == term && has_match(node, &|found| found.start == node.positions.start)
    };
    let Some(last) = nodes.last().filter(|_| nodes.iter().enumerate().all(is_aligned)) else {
        return 2;
    };
    let fields = (0..FIELDS.len())
        .filter(|&field| nodes.iter().all(|node| has_match(node, &|found| found.field == field)));
    let is_equal = |field| {
        has_match(last, &|found| {
            found.field == field && found.ends_field && found.start == last.positions.start
        })
    };
    fields.map(|field| u64::from(!is_equal(field))).min().unwrap_or(2)
}

/// Returns all hits in order. `documents` is in the order of the last write.
pub fn search_documents<'a>(
    settings: &ModelSettings,
    documents: &'a [Document],
    query: &ModelQuery,
) -> Vec<&'a Document> {
    let tokens = documents
        .iter()
        .map(|document| list_tokens(document, query.searched_fields.clone()))
        .collect();
    let mut model = Model { settings, query, tokens, nodes: Vec::new() };
    (0..=query.terms.len())
        .tuple_combinations()
        .for_each(|(start, end)| model.add_nodes(start..end));
    let is_indexed = |node: &&Node| {
        let occurs_verbatim = node.matches.iter().flatten().any(|found| found.is_exact);
        node.terms.len() == 1
            && !node.is_part_number
            && (occurs_verbatim || query.terms[node.terms.start].is_phrase)
    };
    let indexed_nodes = model.nodes.iter().filter(is_indexed).collect_vec();
    let term_sets = model.list_term_sets();

    let mut ranked = Vec::new();
    for (index, document) in
        documents.iter().enumerate().filter(|(_, document)| document.price <= query.max_price)
    {
        if query
            .negation
            .as_ref()
            .is_some_and(|words| !match_phrase(&model.tokens[index], words, true, 0).is_empty())
        {
            continue;
        }
        let mut penalties = Vec::new();
        for terms in &term_sets {
            for path in model.list_paths(index, terms) {
                let exact_nodes = indexed_nodes
                    .iter()
                    .copied()
                    .filter(|node| terms.contains(&node.terms.start))
                    .collect_vec();
                penalties.push(model.compute_penalties(index, document, &path, &exact_nodes));
            }
        }
        ranked.extend(penalties.into_iter().min().map(|best| (best, index)));
    }
    let hits = ranked.into_iter().sorted().map(|(_, index)| &documents[index]);
    hits.unique_by(|document| if query.is_distinct { document.group } else { document.id })
        .collect()
}
