//! Checks sampled answers against a scan of every document in the model.

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;

use crate::check::{Answer, Hit, may_match_word, split_words};
use crate::model::Model;
use crate::workload::{Part, QueryKind, SEARCH_LIMIT, Search};

fn contains_word(part: &Part, word: &str) -> bool {
    part.get_searchable_values()
        .flat_map(split_words)
        .any(|candidate| candidate.eq_ignore_ascii_case(word))
}

/// Checks that a sorted answer has exactly the lowest prices, that documents with every query word
/// fill the first positions, and that facets count at least the documents with the first word.
pub fn audit_answer(model: &Model, search: &Search, answer: &Answer) -> Result<()> {
    let task_uid = answer.last_applied_task_uid.context("the answer has no lastAppliedTaskUid")?;
    let words: Vec<_> = split_words(&search.query).collect();
    let candidates = (0..model.get_id_bound(search.index))
        .into_par_iter()
        .filter_map(|id| model.get_part(search.index, id, task_uid))
        .filter(|part| search.filter.as_ref().is_none_or(|filter| filter.matches(part)))
        .filter(|part| words.first().is_none_or(|word| contains_word(part, word)));
    match search.kind {
        QueryKind::Sort => {
            let mut expected: Vec<_> = candidates.map(|part| part.price_cents).collect();
            expected.sort_unstable();
            expected.truncate(SEARCH_LIMIT);
            let received: Vec<_> = answer.hits.iter().map(Hit::get_price_cents).collect();
            ensure!(received == expected, "expected prices {expected:?}, received {received:?}");
        }
        QueryKind::Facets => {
            let categories: Vec<_> = candidates.map(|part| part.category).collect();
            for (category, count) in answer.facet_distribution.get("category").into_iter().flatten()
            {
                let minimum = categories.iter().filter(|value| *value == category).count() as u64;
                ensure!(
                    *count >= minimum,
                    "category {category} counts {count} documents, expected at least {minimum}"
                );
            }
        }
        _ => {
            let full_match_count = candidates
                .filter(|part| words.iter().all(|word| contains_word(part, word)))
                .take_any(SEARCH_LIMIT)
                .count();
            ensure!(
                answer.hits.len() >= full_match_count,
                "{} hits, expected at least {full_match_count}",
                answer.hits.len()
            );
            for hit in &answer.hits[..full_match_count] {
                let part = model
                    .get_part(search.index, hit.id, task_uid)
                    .context("a hit does not exist")?;
                ensure!(
                    words.iter().all(|word| may_match_word(&part, word)),
                    "{part:?} ranks above a document with every query word"
                );
            }
        }
    }
    Ok(())
}
