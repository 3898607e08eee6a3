//! The check that every answer passes. It examines the returned hits; `audit` examines, for a
//! sample of answers, the documents that were not returned.

use std::borrow::Cow;
use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde_json::value::RawValue;

use crate::model::Model;
use crate::workload::*;

/// The defaults of `pagination.maxTotalHits` and `faceting.maxValuesPerFacet`.
pub const MAX_TOTAL_HITS: usize = 1000;
pub const MAX_FACET_VALUES: usize = 100;

/// The response to a search or a multi-search.
#[derive(Debug, Default, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Answer<'a> {
    #[serde(borrow, default)]
    pub hits: Vec<&'a RawValue>,
    #[serde(borrow, default)]
    pub facet_distribution: BTreeMap<&'a str, BTreeMap<&'a str, u64>>,
    #[serde(borrow, default)]
    pub facet_stats: BTreeMap<&'a str, FacetStats>,
    pub total_hits: Option<usize>,
    /// The answers to the queries of a multi-search.
    #[serde(borrow, default)]
    pub results: Vec<Answer<'a>>,
    /// Absent from other engines' answers, for which only the fields that never change are checked.
    pub last_applied_task_uid: Option<u64>,
    #[serde(default)]
    pub stale: bool,
    #[serde(default)]
    pub degraded: bool,
}

#[derive(Debug, Deserialize)]
pub struct FacetStats {
    pub min: f64,
    pub max: f64,
}

impl Answer<'_> {
    /// Pairs each search of `request` with its answer.
    pub fn pair_searches<'a>(
        &'a self,
        request: &'a Request,
    ) -> Result<impl Iterator<Item = (&'a Search, &'a Self)>> {
        let answers =
            if request.is_multi_search() { &self.results[..] } else { std::slice::from_ref(self) };
        ensure!(answers.len() == request.searches.len(), "{} results", answers.len());
        Ok(request.searches.iter().zip(answers))
    }

    pub fn parse_hits(&self) -> Result<Vec<Hit<'_>>> {
        self.hits.iter().map(|hit| Ok(serde_json::from_str(hit.get())?)).collect()
    }
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Hit<'a> {
    id: u64,
    part_number: &'a str,
    #[serde(alias = "title")]
    name: &'a str,
    price: f64,
    stock: u64,
    description: Option<&'a str>,
    #[serde(rename = "_formatted", borrow)]
    formatted: Option<FormattedHit<'a>>,
}

#[derive(Debug, Deserialize)]
struct FormattedHit<'a> {
    #[serde(borrow, alias = "title")]
    name: Cow<'a, str>,
}

impl Hit<'_> {
    pub fn get_id(&self) -> u64 {
        decode_id(self.id)
    }

    pub fn get_price_cents(&self) -> u64 {
        (self.price * 100.0).round() as u64
    }

    /// `json` is the hit as it was received.
    fn equals_part(&self, json: &str, part: &Part, schema: Schema, search: &Search) -> bool {
        let has_expected_text = if search.is_projected {
            self.description.is_none()
        } else {
            let mut expected = Vec::with_capacity(json.len());
            part.write_text(schema, &mut expected);
            json.find(',').is_some_and(|offset| json.as_bytes()[offset..].starts_with(&expected))
        };
        let [start_tag, end_tag] = match search.highlighting {
            Highlighting::Storefront => STOREFRONT_TAGS,
            _ => ["<em>", "</em>"],
        };
        let formatted_name =
            self.formatted.as_ref().map(|hit| hit.name.replace(start_tag, "").replace(end_tag, ""));
        has_expected_text
            && (self.get_price_cents(), self.stock) == (part.price_cents, part.stock)
            && formatted_name.as_ref()
                == (search.highlighting != Highlighting::None).then_some(&part.name)
    }
}

/// Splits at separators, and between letters and digits.
pub fn split_words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|character: char| !character.is_alphanumeric()).flat_map(|word| {
        let runs = word.as_bytes().chunk_by(|a, b| a.is_ascii_digit() == b.is_ascii_digit());
        runs.map(|run| str::from_utf8(run).expect("a digit is a whole character"))
    })
}

/// A necessary condition for a match of one of `words`: at some word boundary, and ignoring
/// separators, the document's text starts with a form of it, or within the edits that docs/search.md
/// allows for its length.
pub fn may_match_any_word(catalog: &Catalog, part: &Part, words: &[&str]) -> bool {
    let has_prefix = |candidate: &str| {
        let starts_with =
            |word: &&str| candidate.get(..word.len()).is_some_and(|s| s.eq_ignore_ascii_case(word));
        words.iter().any(starts_with)
    };
    if part.get_searchable_values().flat_map(split_words).any(has_prefix) {
        return true;
    }
    let text = if catalog.profile == SettingsProfile::Default {
        let mut json = Vec::new();
        part.write_json(catalog.schema, &mut json);
        String::from_utf8_lossy(&json).into_owned()
    } else {
        Vec::from_iter(part.get_searchable_values()).join(" ")
    };
    let text = text.to_ascii_lowercase().replace('é', "e");
    let joined: String = split_words(&text).collect();
    let starts = Vec::from_iter(split_words(&text).scan(joined.as_str(), |remainder, word| {
        Some(std::mem::replace(remainder, &remainder[word.len()..]))
    }));
    words.iter().map(|word| word.to_ascii_lowercase()).any(|word| {
        let max_edit_count = match word.len() {
            _ if word.contains(char::is_numeric) => 0,
            0..5 => 0,
            5..9 => 1,
            _ => 2,
        };
        let is_within_edits = |start: &str| {
            (word.len() - max_edit_count..=start.len().min(word.len() + max_edit_count)).any(
                |length| {
                    start
                        .get(..length)
                        .is_some_and(|it| strsim::osa_distance(&word, it) <= max_edit_count)
                },
            )
        };
        let spellings = list_spellings(&word);
        starts.iter().any(|start| {
            is_within_edits(start)
                || spellings.iter().any(|it| start.trim_start_matches('0').starts_with(it))
                || is_tire_size(&word, start)
        })
    })
}

/// Lists the starts of the other forms of `word`: without leading zeros, singular and plural.
fn list_spellings(word: &str) -> Vec<String> {
    const ENDINGS: [(&str, &str); 7] = [
        ("s", ""),
        ("es", ""),
        ("ies", "y"),
        ("y", "ies"),
        ("ves", "f"),
        ("f", "ves"),
        ("fe", "ves"),
    ];
    let forms =
        ENDINGS.iter().filter_map(|(old, new)| Some([word.strip_suffix(old)?, new].concat()));
    let number = Some(word.trim_start_matches('0').to_owned()).filter(|it| !it.is_empty());
    forms.filter(|form| form.len() >= 3).chain(number).collect()
}

/// Whether `word` is the digits of a size at the start of `text`, as `2254517` is of `22545r17`.
fn is_tire_size(word: &str, text: &str) -> bool {
    word.len() == 7
        && (word.get(..5).and_then(|digits| text.strip_prefix(digits))).is_some_and(|rest| {
            rest.trim_start_matches(char::is_alphabetic).starts_with(&word[5..])
        })
}

pub fn check_answer(
    model: &Model,
    request: &Request,
    min_task_uid: Option<u64>,
    answer: &Answer,
) -> Result<()> {
    let task_uid = answer.last_applied_task_uid;
    ensure!(
        task_uid >= min_task_uid,
        "lastAppliedTaskUid {task_uid:?} is below minTaskUid {min_task_uid:?}"
    );
    answer.pair_searches(request)?.try_for_each(|(search, answer)| {
        ensure!(!answer.degraded, "the answer is degraded");
        check_hits(model, search, task_uid, answer)?;
        check_counts(search, answer)
    })
}

fn check_hits(model: &Model, search: &Search, uid: Option<u64>, answer: &Answer) -> Result<()> {
    let hits = answer.parse_hits()?;
    ensure!(hits.len() <= search.limit, "{} hits exceed the limit", hits.len());
    let words = Vec::from_iter(split_words(&search.query));
    let mut prices = Vec::from_iter(hits.iter().map(Hit::get_price_cents));
    if search.price_sort == Some(Direction::Descending) {
        prices.reverse();
    }
    ensure!(
        search.price_sort.is_none() || !words.is_empty() || prices.is_sorted(),
        "hits are not sorted by price"
    );
    for (position, (hit, json)) in hits.iter().zip(&answer.hits).enumerate() {
        let id = hit.get_id();
        ensure!(hits[..position].iter().all(|other| other.id != hit.id), "part {id} appears twice");
        let part = match uid {
            Some(uid) => {
                let part = model
                    .get_searched_part(search, id, uid)
                    .with_context(|| format!("part {id} does not exist at task {uid}"))?;
                ensure!(
                    hit.equals_part(json.get(), &part, model.catalog.schema, search),
                    "at task {uid}, expected {part:?}, received {json}"
                );
                ensure!(search.filter.matches(&part), "part {id} does not match the filter");
                ensure!(
                    words.is_empty() || may_match_any_word(&model.catalog, &part, &words),
                    "{part:?} matches no query word"
                );
                part
            }
            None => model.catalog.generate_part(search.index, id, Revision::default()),
        };
        ensure!(
            hit.part_number == part.part_number && hit.name == part.name,
            "expected {part:?}, received {json}"
        );
    }
    if let (Some(id), Some(uid)) = (search.source_id, uid)
        && search.offset == 0
        && hits.len() < search.limit
        && hits.iter().all(|hit| hit.get_id() != id)
    {
        ensure!(
            !model
                .get_searched_part(search, id, uid)
                .is_some_and(|part| search.filter.matches(&part)),
            "matching part {id} is missing at task {uid}"
        );
    }
    Ok(())
}

/// Each document has one value of each facet, so a complete distribution adds up to the total.
fn check_counts(search: &Search, answer: &Answer) -> Result<()> {
    let count_page_hits = |total: usize| total.saturating_sub(search.offset).min(search.limit);
    for facet in &search.facets {
        let counts = answer.facet_distribution.get(facet);
        let counts = counts.with_context(|| format!("facet {facet} is missing"))?;
        let total = (counts.values().sum::<u64>() as usize).min(MAX_TOTAL_HITS);
        ensure!(
            counts.len() >= MAX_FACET_VALUES
                || (count_page_hits(total) == answer.hits.len()
                    && answer.total_hits.is_none_or(|total_hits| total_hits == total)),
            "facet {facet} counts {total} documents for {} hits and totalHits {:?}",
            answer.hits.len(),
            answer.total_hits
        );
    }
    Ok(())
}
