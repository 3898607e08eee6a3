//! Queries that a seed selects from the documents of a version. Replicas compare their answers, to
//! find postings and columns that do not match the documents.

use std::collections::BTreeMap;
use std::sync::Mutex;

use lockstep_index::Version;
use lockstep_types::WorkContext;
use serde_json::value::RawValue;
use serde_json::{Value, json};
use twox_hash::XxHash3_64;

use crate::{FetchRequest, SearchRequest, execute_search, fetch_documents};

const SAMPLED_INDEX_COUNT: usize = 4;
const SAMPLED_DOCUMENT_COUNT: u64 = 4;
const SAMPLED_WORD_COUNT: usize = 2;
const MAX_WORD_BYTES: usize = 256;
/// The fields of a response that depend on nothing but the applied tasks.
const COMPARED_FIELDS: [&str; 4] = ["hits", "totalHits", "facetDistribution", "facetStats"];

/// The members of an object. Parsed further, a large one would take 30 times its size.
type Members<'a> = BTreeMap<String, &'a RawValue>;

/// Returns the hash of each query's answer, or `None` for one that is refused or degraded. Replicas
/// with equal documents and settings run the same queries in the same order.
pub fn run_sampled_queries(version: &Version, seed: u64) -> Vec<Option<u64>> {
    // Several peers may ask at once, and the memory budget does not cover these answers.
    static SAMPLE_LOCK: Mutex<()> = Mutex::new(());
    let _guard = SAMPLE_LOCK.lock();
    let mut indexes = Vec::from_iter(&version.indexes);
    indexes.sort_by_key(|(uid, _)| XxHash3_64::oneshot_with_seed(seed, uid.as_bytes()));
    let mut hashes = Vec::new();
    for (index_uid, index) in indexes.into_iter().take(SAMPLED_INDEX_COUNT) {
        let offset = seed % index.document_count().max(1);
        let texts = fetch_texts(version, index_uid, offset, seed).unwrap_or_default();
        let sortable = Vec::from_iter(&index.settings().sortable_attributes);
        let sort = select_item(&sortable, seed).map(|name| [format!("{name}:desc")]);
        hashes.push(hash_answer(version, index_uid, json!({"sort": sort})));
        for number in 0..SAMPLED_DOCUMENT_COUNT {
            let text = texts.get(number as usize);
            hashes.push(text.and_then(|text| hash_answer(version, index_uid, json!({"q": text}))));
        }
    }
    hashes
}

fn select_item<T>(items: &[T], seed: u64) -> Option<&T> {
    items.get(seed.checked_rem(items.len() as u64)? as usize)
}

/// Returns some words of each document of a page.
fn fetch_texts(version: &Version, index_uid: &str, offset: u64, seed: u64) -> Option<Vec<String>> {
    let body = json!({"offset": offset, "limit": SAMPLED_DOCUMENT_COUNT}).to_string();
    let (request, mut output) = (FetchRequest::from_json(body.as_bytes()).ok()?, Vec::new());
    fetch_documents(version, index_uid, &request, &WorkContext::default(), &mut output).ok()?;
    let page: Members = serde_json::from_slice(&output).ok()?;
    let documents: Vec<Members> = serde_json::from_str(page.get("results")?.get()).ok()?;
    Some(
        documents
            .iter()
            .zip(0..)
            .map(|(document, number)| select_words(document, seed ^ number))
            .collect(),
    )
}

/// Returns the first words of one of the document's strings.
fn select_words(document: &Members, seed: u64) -> String {
    let strings = Vec::from_iter(document.values().filter(|value| value.get().starts_with('"')));
    let text =
        select_item(&strings, seed).and_then(|it| serde_json::from_str::<String>(it.get()).ok());
    let words = text.iter().flat_map(|text| text.split_whitespace()).take(SAMPLED_WORD_COUNT);
    Vec::from_iter(words.map(|word| &word[..word.floor_char_boundary(MAX_WORD_BYTES)])).join(" ")
}

fn hash_answer(version: &Version, index_uid: &str, mut query: Value) -> Option<u64> {
    let index = version.get_index(index_uid).ok()?;
    // The digest covers the rest of a hit.
    query["attributesToRetrieve"] = json!([index.primary_key().unwrap_or_default()]);
    // A wildcard omits the attributes that are not displayed.
    let rules = index.settings().filterable_attributes.iter();
    let names =
        rules.filter(|rule| rule.features().is_filterable()).flat_map(|rule| rule.patterns());
    let facets = Vec::from_iter(names.map(String::as_str).chain(["*"]));
    (query["facets"], query["hitsPerPage"]) = (json!(facets), json!(20));
    let (request, mut output) =
        (SearchRequest::from_json(query.to_string().as_bytes()).ok()?, Vec::new());
    execute_search(version, index_uid, &request, &WorkContext::default(), &mut output).ok()?;
    let answer: Members = serde_json::from_slice(&output).ok()?;
    let compared = COMPARED_FIELDS.map(|field| answer.get(field).map_or("", |value| value.get()));
    (!answer.contains_key("degraded")).then(|| XxHash3_64::oneshot(compared.join(",").as_bytes()))
}
