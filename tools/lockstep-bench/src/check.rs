//! The check that every answer passes. It examines the returned hits; `audit` examines, for a
//! sample of answers, the documents that were not returned.

use std::borrow::Cow;
use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use crate::model::Model;
use crate::workload::{Part, QueryKind, Revision, SEARCH_LIMIT, Search};

#[derive(Debug, Default, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Answer<'a> {
    #[serde(borrow)]
    pub hits: Vec<Hit<'a>>,
    #[serde(borrow, default)]
    pub facet_distribution: BTreeMap<&'a str, BTreeMap<&'a str, u64>>,
    /// Absent from other engines' answers, for which only the fields that never change are checked.
    pub last_applied_task_uid: Option<u64>,
    #[serde(default)]
    pub stale: bool,
    #[serde(default)]
    pub degraded: bool,
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Hit<'a> {
    pub id: u64,
    part_number: &'a str,
    name: &'a str,
    price: f64,
    stock: u64,
    cross_references: Option<Vec<&'a str>>,
    brand: Option<&'a str>,
    category: Option<&'a str>,
    description: Option<&'a str>,
    vehicles: Option<Vec<&'a str>>,
    #[serde(rename = "_formatted", borrow)]
    formatted: Option<FormattedHit<'a>>,
}

#[derive(Debug, Deserialize)]
struct FormattedHit<'a> {
    #[serde(borrow)]
    name: Cow<'a, str>,
}

impl Hit<'_> {
    pub fn get_price_cents(&self) -> u64 {
        (self.price * 100.0).round() as u64
    }

    fn equals_part(&self, part: &Part, search: &Search) -> bool {
        let has_expected_details = if search.is_projected {
            self.description.is_none() && self.vehicles.is_none()
        } else {
            self.cross_references.as_ref().is_some_and(|values| *values == part.cross_references)
                && self.vehicles.as_ref().is_some_and(|values| *values == part.vehicles)
                && (self.brand, self.category) == (Some(&part.brand), Some(part.category))
                && self.description == Some(&part.description)
        };
        let formatted_name =
            self.formatted.as_ref().map(|hit| hit.name.replace("<em>", "").replace("</em>", ""));
        has_expected_details
            && (self.get_price_cents(), self.stock) == (part.price_cents, part.stock)
            && formatted_name.as_ref() == search.is_highlighted.then_some(&part.name)
    }
}

pub fn split_words(text: &str) -> impl Iterator<Item = &str> {
    text.split([' ', '-', '.']).filter(|word| !word.is_empty())
}

/// A necessary condition for a match of `word`: at some word boundary, and ignoring separators, the
/// part's text starts within two edits of it. Two edits is the typo limit of joined query words.
pub fn may_match_word(part: &Part, word: &str) -> bool {
    let has_prefix = |candidate: &str| {
        candidate.get(..word.len()).is_some_and(|prefix| prefix.eq_ignore_ascii_case(word))
    };
    if part.get_searchable_values().flat_map(split_words).any(has_prefix) {
        return true;
    }
    let word = word.to_ascii_lowercase();
    part.get_searchable_values().any(|value| {
        let joined = split_words(value).collect::<String>().to_ascii_lowercase();
        let mut remainder = joined.as_str();
        split_words(value).any(|candidate| {
            let start = remainder;
            remainder = &remainder[candidate.len()..];
            (word.len().saturating_sub(2)..=start.len().min(word.len() + 2))
                .any(|length| strsim::osa_distance(&word, &start[..length]) <= 2)
        })
    })
}

pub fn check_answer(
    model: &Model,
    search: &Search,
    min_task_uid: Option<u64>,
    answer: &Answer,
) -> Result<()> {
    let hits = &answer.hits;
    ensure!(!answer.degraded, "the answer is degraded");
    ensure!(hits.len() <= SEARCH_LIMIT, "{} hits exceed the limit", hits.len());
    ensure!(
        answer.last_applied_task_uid >= min_task_uid,
        "lastAppliedTaskUid {:?} is below minTaskUid {min_task_uid:?}",
        answer.last_applied_task_uid
    );
    ensure!(
        search.kind != QueryKind::Sort || hits.is_sorted_by_key(Hit::get_price_cents),
        "hits are not sorted by price"
    );
    let matches_filter =
        |part: &Part| search.filter.as_ref().is_none_or(|filter| filter.matches(part));
    for (position, hit) in hits.iter().enumerate() {
        let id = hit.id;
        ensure!(hits[..position].iter().all(|other| other.id != id), "document {id} appears twice");
        let part = match answer.last_applied_task_uid {
            Some(uid) => {
                let part = model
                    .get_part(search.index, id, uid)
                    .with_context(|| format!("document {id} does not exist at task {uid}"))?;
                ensure!(
                    hit.equals_part(&part, search),
                    "at task {uid}, expected {part:?}, received {hit:?}"
                );
                ensure!(matches_filter(&part), "document {id} does not match the filter");
                let first_word = split_words(&search.query).next();
                ensure!(
                    first_word.is_none_or(|word| may_match_word(&part, word)),
                    "{part:?} does not match the first query word"
                );
                part
            }
            None => model.catalog.generate_part(search.index, id, Revision::default()),
        };
        ensure!(
            hit.part_number == part.part_number && hit.name == part.name,
            "expected {part:?}, received {hit:?}"
        );
    }
    if let (Some(id), Some(uid)) = (search.source_id, answer.last_applied_task_uid)
        && hits.len() < SEARCH_LIMIT
        && hits.iter().all(|hit| hit.id != id)
    {
        ensure!(
            !model.get_part(search.index, id, uid).is_some_and(|part| matches_filter(&part)),
            "matching document {id} is missing at task {uid}"
        );
    }
    if search.kind == QueryKind::Facets {
        for facet in ["brand", "category"] {
            let count: u64 =
                answer.facet_distribution.get(facet).map_or(0, |counts| counts.values().sum());
            ensure!(
                count.min(SEARCH_LIMIT as u64) == hits.len() as u64,
                "facet {facet} counts {count} documents for {} hits",
                hits.len()
            );
        }
    }
    Ok(())
}
