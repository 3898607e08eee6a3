//! Checks sampled answers against a scan of every document in the model.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;

use crate::check::*;
use crate::model::Model;
use crate::workload::{Direction, Part, Request, Search};

/// Words of the catalog that a ranking may ignore.
const STOP_WORDS: [&str; 4] = ["for", "with", "and", "the"];

pub fn audit_answer(model: &Model, request: &Request, answer: &Answer) -> Result<()> {
    let task_uid = answer.last_applied_task_uid.context("the answer has no lastAppliedTaskUid")?;
    answer.pair_searches(request)?.try_for_each(|(search, answer)| {
        let matches = find_exact_matches(model, search, task_uid);
        audit_facets(search, &matches, answer)?;
        audit_hits(model, search, task_uid, &matches, answer)
    })
}

/// The parts that satisfy the filter and have every word of the query verbatim, without their text.
fn find_exact_matches(model: &Model, search: &Search, task_uid: u64) -> Vec<Part> {
    let words = Vec::from_iter(search.query.split_whitespace());
    let contains_word = |part: &Part, word: &str| {
        let mut candidates = part.get_searchable_values().flat_map(|value| value.split(' '));
        candidates.any(|candidate| candidate.eq_ignore_ascii_case(word))
    };
    let find_match = |id| {
        let revision = model.get_revision(search.index, id, task_uid)?;
        let attributes = model.catalog.generate_attributes(search.index, id, revision);
        let attributes = model.apply_price_list(search, attributes, task_uid);
        let has_words = || {
            let part = model.catalog.generate_part(search.index, id, revision);
            words.iter().all(|word| contains_word(&part, word))
        };
        (search.filter.matches(&attributes) && (words.is_empty() || has_words()))
            .then(|| Part { fits: Vec::new(), ..attributes })
    };
    (0..model.get_id_bound(search.index)).into_par_iter().filter_map(find_match).collect()
}

/// Without text, every count is exact. With text, it covers at least the exact matches.
fn audit_facets(search: &Search, matches: &[Part], answer: &Answer) -> Result<()> {
    let prices = matches.iter().map(|part| part.price_cents as f64 / 100.0);
    if let Some((min, max)) = prices.clone().reduce(f64::min).zip(prices.reduce(f64::max))
        && search.facets.contains(&"price")
    {
        let stats = answer.facet_stats.get("price").context("facetStats has no price")?;
        let is_covering = stats.min <= min && stats.max >= max && !search.query.is_empty();
        ensure!(
            is_covering || (stats.min, stats.max) == (min, max),
            "{stats:?}, and the exact matches cost from {min} to {max}"
        );
    }
    for (facet, counts) in &answer.facet_distribution {
        let mut expected_counts = BTreeMap::<_, u64>::new();
        for part in matches {
            let value = match *facet {
                "brand" => part.brand.to_owned(),
                "category" => part.category.to_owned(),
                "position" => part.position.to_owned(),
                "categories.lvl0" => part.category_group.to_owned(),
                "categories.lvl1" => part.format_category_path(),
                _ => (part.price_cents as f64 / 100.0).to_string(),
            };
            *expected_counts.entry(value).or_default() += 1;
        }
        ensure!(
            counts.len() >= expected_counts.len().min(MAX_FACET_VALUES),
            "facet {facet} has {} values, expected {}",
            counts.len(),
            expected_counts.len()
        );
        for (value, count) in counts {
            let expected = expected_counts.get(*value).copied().unwrap_or(0);
            ensure!(
                *count == expected || (*count > expected && !search.query.is_empty()),
                "{facet} {value} counts {count} documents, and {expected} match exactly"
            );
        }
    }
    Ok(())
}

/// A sorted page has exactly the expected prices. When exact matches fill a page of a text search,
/// each of its hits has every word.
fn audit_hits(
    model: &Model,
    search: &Search,
    task_uid: u64,
    matches: &[Part],
    answer: &Answer,
) -> Result<()> {
    let hits = answer.parse_hits()?;
    let total = matches.len().min(MAX_TOTAL_HITS);
    let page = search.offset.min(total)..(search.offset + search.limit).min(total);
    ensure!(hits.len() >= page.len(), "{} hits, expected {}", hits.len(), page.len());
    if let (Some(direction), "") = (search.price_sort, search.query.as_str()) {
        let mut prices = Vec::from_iter(matches.iter().map(|part| part.price_cents));
        prices.sort_unstable();
        if direction == Direction::Descending {
            prices.reverse();
        }
        let (expected, received) =
            (&prices[page], Vec::from_iter(hits.iter().map(Hit::get_price_cents)));
        ensure!(received == expected, "expected prices {expected:?}, received {received:?}");
    } else if page.len() == search.limit {
        for hit in &hits {
            let part = model.get_part(search.index, hit.get_id(), task_uid);
            let part = part.context("a hit does not exist")?;
            let mut words = split_words(&search.query).filter(|word| !STOP_WORDS.contains(word));
            ensure!(
                words.all(|word| may_match_any_word(&model.catalog, &part, &[word])),
                "{part:?} ranks above a document with every query word"
            );
        }
    }
    Ok(())
}
