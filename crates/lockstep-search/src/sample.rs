//! Queries that a seed selects from the documents of a version. Replicas compare their answers, to
//! find postings and columns that do not match the documents.

use lockstep_index::Version;
use lockstep_types::WorkContext;
use serde_json::{Value, json};
use twox_hash::XxHash3_64;

use crate::{FetchRequest, SearchRequest, execute_search, fetch_documents};

const SAMPLED_INDEX_COUNT: usize = 4;
const SAMPLED_DOCUMENT_COUNT: u64 = 4;
const SAMPLED_WORD_COUNT: usize = 2;
/// The fields of a response that depend on nothing but the applied tasks.
const COMPARED_FIELDS: [&str; 4] = ["hits", "totalHits", "facetDistribution", "facetStats"];

/// Returns the hash of each query's answer, or `None` for one that is refused or degraded. Replicas
/// with equal documents and settings run the same queries in the same order.
pub fn run_sampled_queries(version: &Version, seed: u64) -> Vec<Option<u64>> {
    let mut indexes = Vec::from_iter(&version.indexes);
    indexes.sort_by_key(|(uid, _)| XxHash3_64::oneshot_with_seed(seed, uid.as_bytes()));
    let mut hashes = Vec::new();
    for (index_uid, index) in indexes.into_iter().take(SAMPLED_INDEX_COUNT) {
        let offset = seed % index.document_count().max(1);
        let documents = fetch_page(version, index_uid, offset).unwrap_or_default();
        let sortable = Vec::from_iter(&index.settings().sortable_attributes);
        let sort = select_item(&sortable, seed).map(|name| [format!("{name}:desc")]);
        hashes.push(hash_answer(version, index_uid, json!({"sort": sort})));
        for number in 0..SAMPLED_DOCUMENT_COUNT {
            let text = documents
                .get(number as usize)
                .map(|document| select_words(document, seed ^ number));
            hashes.push(text.and_then(|text| hash_answer(version, index_uid, json!({"q": text}))));
        }
    }
    hashes
}

fn select_item<T>(items: &[T], seed: u64) -> Option<&T> {
    items.get(seed.checked_rem(items.len() as u64)? as usize)
}

fn fetch_page(version: &Version, index_uid: &str, offset: u64) -> Option<Vec<Value>> {
    let body = json!({"offset": offset, "limit": SAMPLED_DOCUMENT_COUNT}).to_string();
    let (request, mut output) = (FetchRequest::from_json(body.as_bytes()).ok()?, Vec::new());
    fetch_documents(version, index_uid, &request, &WorkContext::default(), &mut output).ok()?;
    serde_json::from_value(serde_json::from_slice::<Value>(&output).ok()?["results"].take()).ok()
}

/// Returns the first words of one of the document's strings.
fn select_words(document: &Value, seed: u64) -> String {
    let texts = Vec::from_iter(
        document.as_object().into_iter().flatten().filter_map(|(_, value)| value.as_str()),
    );
    let words = select_item(&texts, seed).into_iter().flat_map(|text| text.split_whitespace());
    Vec::from_iter(words.take(SAMPLED_WORD_COUNT)).join(" ")
}

fn hash_answer(version: &Version, index_uid: &str, mut query: Value) -> Option<u64> {
    // A wildcard omits the attributes that are not displayed.
    let rules = version.get_index(index_uid).ok()?.settings().filterable_attributes.iter();
    let names =
        rules.filter(|rule| rule.features().is_filterable()).flat_map(|rule| rule.patterns());
    let facets = Vec::from_iter(names.map(String::as_str).chain(["*"]));
    (query["facets"], query["hitsPerPage"]) = (json!(facets), json!(20));
    let (request, mut output) =
        (SearchRequest::from_json(query.to_string().as_bytes()).ok()?, Vec::new());
    execute_search(version, index_uid, &request, &WorkContext::default(), &mut output).ok()?;
    let answer: Value = serde_json::from_slice(&output).ok()?;
    let compared = json!(COMPARED_FIELDS.map(|field| &answer[field]));
    (answer["degraded"] != true).then(|| XxHash3_64::oneshot(compared.to_string().as_bytes()))
}
