//! Seeded random searches equal the brute-force model, whatever the segment layout.

use std::collections::HashMap;
use std::sync::Mutex;

use itertools::Itertools;
use lockstep_bench::workload::Random;
use lockstep_search::{ExcludedAttributes, Restrictions, SearchRequest};
use lockstep_types::{IndexEngine, WriteMethod};
use serde_json::{Value, json};

use crate::client::{INDEX_UID, get_ids};
use crate::harness::TestEngine;
use crate::text_model::*;
use crate::text_model_words::{MINOR_WORD, is_number, split_tokens};

/// Few syllables make prefixes, typos, splits and joins of other words common.
fn generate_word(random: &mut Random, vocabulary_size: u64) -> String {
    let mut word = Random::from_key(&[random.sample_zipf(vocabulary_size)]);
    let syllable_count = word.choose_item(&[1, 1, 2, 2, 3, 3, 4, 5]);
    let stem: String = (0..syllable_count)
        .map(|_| word.choose_item(&["a", "ba", "ab", "cab", "do", "rod", "ca"]))
        .collect();
    stem + if random.sample_percent(10) { "s" } else { "" }
}

/// A number, or a letter and a number. None has two digits, which would form tire sizes.
fn generate_code(random: &mut Random) -> String {
    let letters = random.choose_item(&["", "", "", "k", "ab"]);
    [letters, random.choose_item(&["0", "1", "7", "127", "270", "0127", "1270", "127270", "71270"])]
        .concat()
}

fn generate_text(random: &mut Random, max_count: u64, vocabulary_size: u64) -> String {
    (0..=random.sample_below(max_count)).map(|_| generate_word(random, vocabulary_size)).join(" ")
}

fn generate_document(random: &mut Random, id: u64) -> Document {
    let generate_value = |random: &mut Random, max_count, vocabulary_size, code_percent| {
        let words = (0..=random.sample_below(max_count)).map(|_| match random.sample_below(100) {
            percent if percent < code_percent => generate_code(random),
            97.. => MINOR_WORD.to_owned(),
            _ => generate_word(random, vocabulary_size),
        });
        // In `for a`, the `a` is a minor word too.
        let text = words.collect_vec().join(" ").replace("for a", "for ca");
        let tokens = split_tokens(&text);
        (text, tokens)
    };
    let [title_length, text_length] = [(4, 20), (10, 400)]
        .map(|(usual, long)| if random.sample_percent(2) { long } else { usual });
    let values = [
        (0..random.sample_below(3)).map(|_| generate_value(random, 3, 5, 85)).collect(),
        vec![generate_value(random, title_length, 30, 10)],
        (0..random.sample_below(2)).map(|_| generate_value(random, 2, 8, 0)).collect(),
        (0..random.sample_below(3))
            .map(|_| generate_value(random, text_length, 20_000, 8))
            .collect(),
    ];
    Document { id, values, price: random.sample_below(10_000), group: random.sample_zipf(100) }
}

fn generate_settings(random: &mut Random) -> (ModelSettings, Value) {
    let mut rules =
        vec!["words", "typo", "proximity", "attributeRank", "sort", "wordPosition", "exactness"];
    if random.sample_percent(40) {
        rules.push("group:desc");
        rules.retain(|&rule| rule == "words" || (rule != "sort" && random.sample_percent(80)));
        rules[1..].sort_by_cached_key(|_| random.next_u64());
        rules.insert(random.sample_below(rules.len() as u64) as usize, "sort");
    }
    let generate_text = |random: &mut Random| generate_text(random, 2, 30);
    let settings = ModelSettings {
        rules,
        ranks: random.choose_item(&[[0, 1, 2, 3], [3, 0, 2, 1], [0; 4]]),
        synonyms: (0..random.sample_below(4))
            .map(|_| (generate_text(random), vec![generate_text(random), generate_text(random)]))
            .collect(),
        field_without_typos: random.choose_item(&[None, None, Some(1)]),

        has_part_numbers: random.sample_percent(40),
    };
    let searchable =
        (0..FIELDS.len()).sorted_by_key(|&field| settings.ranks[field]).map(|field| FIELDS[field]);
    let body = json!({
        "rankingRules": settings.rules,
        "searchableAttributes": if settings.ranks == [0; 4] { vec!["*"] } else { searchable.collect() },
        "filterableAttributes": ["price", "group"],
        "sortableAttributes": ["price"],
        "synonyms": settings.synonyms,
        "typoTolerance": {"disableOnAttributes": Vec::from_iter(settings.field_without_typos.map(|field| FIELDS[field]))},
        "partNumberAttributes": Vec::from_iter(settings.has_part_numbers.then_some(FIELDS[0])),
    });
    (settings, body)
}

fn generate_query(random: &mut Random, documents: &[Document]) -> ModelQuery {
    let document = &documents[random.sample_below(documents.len() as u64) as usize];
    let values = document.values.iter().flatten().skip(random.sample_below(2) as usize);
    let words =
        values.chain(&document.values[1]).flat_map(|(text, _)| text.split(' ')).collect_vec();
    let mut index = random.sample_below(words.len().min(12) as u64) as usize;
    let mut take_word = |random: &mut Random| {
        index += random.choose_item(&[1, 1, 1, 1, 1, 1, 2, 5]);
        words[(index - 1) % words.len()].replace(MINOR_WORD, "ba")
    };
    let mut terms = Vec::new();
    for remaining_count in (0..random.choose_item(&[1, 1, 2, 2, 2, 3, 3, 4, 6, 9])).rev() {
        let (mut text, is_phrase) = (take_word(random), random.sample_percent(6));
        let offset = random.sample_below(text.len() as u64) as usize;
        let is_word = |text: &str| !text.contains(char::is_numeric);
        match random.sample_below(12) {
            count if is_phrase => {
                (0..count % 3).for_each(|_| text += &format!(" {}", take_word(random)))
            }
            0 => text.extend(Some(take_word(random)).filter(|next| {
                (is_word(&text) && is_word(next) && !text.ends_with('s'))
                    || is_number(next) && !is_word(&text)
            })),
            1 if is_word(&text) => text.insert(offset, 'd'),
            2..6 if remaining_count == 0 => text.truncate(offset + 1),
            _ => {}
        }
        if !terms.is_empty() && text != "a" && random.sample_percent(5) {
            terms.push(Term { text: MINOR_WORD.to_owned(), is_phrase: false });
        }
        terms.push(Term { text, is_phrase });
    }
    let negation = random.sample_percent(10).then(|| generate_text(random, 2, 30));
    ModelQuery {
        terms,
        ends_with_prefix: negation.is_none() && random.sample_percent(85),
        negation,
        strategy: random.choose_item(&[
            None,
            None,
            None,
            None,
            None,
            Some("last"),
            Some("all"),
            Some("frequency"),
        ]),
        searched_fields: (0..FIELDS.len())
            .filter(|&field| field == 3 || random.sample_percent(94))
            .collect(),
        max_group: random.choose_item(&[0, 40, 100, 100, 100, 100]),
        max_price: random.choose_item(&[100, 1000, 8000, 10_000, 10_000, 10_000]),
        is_sorted: random.sample_percent(25),
        is_distinct: random.sample_percent(10),
    }
}

fn create_request(query: &ModelQuery) -> Value {
    let terms =
        query.terms.iter().map(
            |Term { text, is_phrase }| {
                if *is_phrase { format!("\"{text}\"") } else { text.clone() }
            },
        );
    let mut text = terms.collect_vec().join(" ");
    match &query.negation {
        Some(words) if words.len() % 3 == 0 => text = format!("-\"{words}\" {text}"),
        Some(words) => text = format!("{text} -\"{words}\""),
        None => {}
    }
    let mut request = json!({
        "q": if query.ends_with_prefix { text } else { text + " " },
        "attributesToRetrieve": ["id"],
        "filter": (query.max_price < 10_000).then(|| format!("price <= {}", query.max_price)),
        "sort": query.is_sorted.then_some(["price:asc"]),
        "distinct": query.is_distinct.then_some("group"),
    });
    if let Some(strategy) = query.strategy {
        request["matchingStrategy"] = strategy.into();
    }
    request
}

/// Runs `request` under the tenant's filter. The fields that `query` does not search are excluded for
/// the tenant, or else left out of `attributesToSearchOn`.
fn run_search(
    engine: &TestEngine,
    query: &ModelQuery,
    mut request: Value,
    excludes_fields: bool,
) -> Value {
    let (searched, others): (Vec<_>, Vec<_>) =
        (0..FIELDS.len()).partition(|field| query.searched_fields.contains(field));
    let mut excluded = ExcludedAttributes::default();
    // Under `["*"]`, numbers would also match the id, the price and the group.
    let to_pattern = |field: usize| format!("{}*", FIELDS[field]);
    request["attributesToSearchOn"] = (0..FIELDS.len()).map(to_pattern).collect();
    if excludes_fields {
        excluded.add_patterns(others.into_iter().map(|field| FIELDS[field].to_owned()).collect());
    } else if !others.is_empty() {
        request["attributesToSearchOn"] = searched.into_iter().map(|field| FIELDS[field]).collect();
    }
    let filter = (query.max_group < 100).then(|| json!(format!("group <= {}", query.max_group)));
    let mut request = SearchRequest::from_json(request.to_string().as_bytes()).unwrap();
    request.apply_restrictions(Restrictions::new(filter.as_ref(), excluded).unwrap()).unwrap();
    engine.run_parsed_search(&request).unwrap()
}

fn check_search(
    random: &mut Random,
    engine: &TestEngine,
    settings: &ModelSettings,
    documents: &[Document],
) {
    let query = generate_query(random, documents);
    let expected = search_documents(settings, documents, &query);
    // Beyond the requested page, a distinct value is represented by its oldest document.
    let facet = "group";
    for (page_size, page, has_facets) in
        [(1, 1, false), (20, 1, false), (7, 3, true), (300, 1, false)]
    {
        let mut request = create_request(&query);
        (request["hitsPerPage"], request["page"]) = (page_size.into(), page.into());
        request["facets"] = json!(has_facets.then_some([facet]));
        let response = run_search(engine, &query, request.clone(), random.sample_percent(50));
        let expected_ids = expected
            .iter()
            .skip((page - 1) * page_size)
            .take(page_size)
            .map(|document| document.id)
            .collect_vec();
        assert_eq!(
            get_ids(&response["hits"]),
            expected_ids,
            "{request}: {query:?} with {settings:?}"
        );
        assert_eq!(
            response["totalHits"],
            expected.len().min(1000),
            "{request}: {query:?} with {settings:?}"
        );
        if has_facets {
            let counts = expected.iter().counts_by(|document| document.group);
            assert_eq!(
                response["facetDistribution"][facet],
                json!(counts),
                "{request}: {query:?} with {settings:?}"
            );
        }
    }
}

fn write_documents(engine: &TestEngine, documents: &mut Vec<Document>, written: Vec<Document>) {
    let encode_document = |document: &Document| {
        let mut json = json!({"id": document.id, "price": document.price, "group": document.group});
        for (path, values) in FIELDS.iter().zip(&document.values) {
            json[*path] = values.iter().map(|(text, _)| &**text).collect();
        }
        json
    };
    engine.write_documents(
        INDEX_UID,
        WriteMethod::Replace,
        Value::from_iter(written.iter().map(encode_document)).to_string(),
    );
    // A replacement keeps its position.
    let positions: HashMap<_, _> =
        documents.iter().enumerate().map(|(index, it)| (it.id, index)).collect();
    for document in written {
        match positions.get(&document.id) {
            Some(&index) => documents[index] = document,
            None => documents.push(document),
        }
    }
}

/// Changes some prices, which go to the overlay.
fn update_prices(random: &mut Random, engine: &TestEngine, documents: &mut [Document]) {
    let step = 1 + random.sample_zipf(200) as usize;
    let patches = documents.iter_mut().step_by(step).map(|document| {
        document.price = random.sample_below(10_000);
        json!({"id": document.id, "price": document.price})
    });
    engine.write_documents(INDEX_UID, WriteMethod::Update, Value::from_iter(patches).to_string());
}

/// Searches after a bulk load, then after each of several rounds of writes, merges and restarts.
fn check_history(seed: u64, document_count: u64, searches_per_round: usize) {
    let random = &mut Random::from_key(&[seed, document_count]);
    let directory = tempfile::tempdir().unwrap();
    let mut engine = TestEngine::open(Some(directory.path()));
    let mut cluster_owner = TestEngine::open(None);
    engine.clusters.append(&mut cluster_owner.clusters);
    let (settings, body) = generate_settings(random);
    engine.update_settings(INDEX_UID, &body);
    let mut documents = Vec::new();
    write_documents(
        &engine,
        &mut documents,
        (0..document_count).map(|id| generate_document(random, id)).collect(),
    );
    for round in 0..4 {
        for _ in 0..round * 2 {
            let mut sample_ids = |max_count| {
                (0..=random.sample_zipf(max_count))
                    .map(|_| random.sample_below(document_count * 5 / 4))
                    .sorted()
                    .dedup()
                    .collect_vec()
            };
            let (deleted_ids, written_ids) =
                (sample_ids(document_count / 8), sample_ids(document_count / 2));
            engine.delete_documents(INDEX_UID, json!(deleted_ids).to_string());
            documents.retain(|document| deleted_ids.binary_search(&document.id).is_err());
            write_documents(
                &engine,
                &mut documents,
                written_ids.into_iter().map(|id| generate_document(random, id)).collect(),
            );
        }
        if round > 0 {
            update_prices(random, &engine, &mut documents);
        }
        if round == 2 {
            engine
                .engine
                .commit_checkpoint(&engine.engine.create_checkpoint().unwrap().unwrap())
                .unwrap();
            let clusters = std::mem::take(&mut engine.clusters);
            drop(engine);
            engine = TestEngine::open(Some(directory.path()));
            engine.clusters = clusters;
        } else if round == 3 {
            engine.engine.run_pending_merges(|| {}).unwrap();
        }
        (0..searches_per_round).for_each(|_| check_search(random, &engine, &settings, &documents));
    }
}

#[test]
fn searches_of_small_indexes_equal_the_model() {
    check_histories((0..24).map(|seed| (seed, 16 + seed * 10)), 20);
}

#[test]
fn searches_of_large_indexes_equal_the_model() {
    check_histories((0..2).map(|seed| (seed, 9000)), 12);
}

#[test]
fn searches_across_long_deleted_runs_equal_the_model() {
    for (seed, live_ids) in
        [[1000..1500, 2100..2500], [0..70, 130..1000], [2990..2995, 0..0]].into_iter().enumerate()
    {
        let random = &mut Random::from_key(&[seed as u64]);
        let options =
            lockstep_index::EngineOptions { merges_in_background: false, ..Default::default() };
        let engine = TestEngine::with_options(None, options);
        let (settings, body) = generate_settings(random);
        engine.update_settings(INDEX_UID, &body);
        let mut documents = Vec::new();
        let generated = (0..3000).map(|id| generate_document(random, id)).collect();
        write_documents(&engine, &mut documents, generated);
        let is_live = |id: &u64| live_ids.iter().any(|ids| ids.contains(id));
        let deleted_ids = (0..3000).filter(|id| !is_live(id)).collect_vec();
        engine.delete_documents(INDEX_UID, json!(deleted_ids).to_string());
        documents.retain(|document| is_live(&document.id));
        let version = engine.engine.get_version().unwrap();
        assert_eq!(version.indexes[INDEX_UID].segments()[0].document_count(), 3000);
        (0..40).for_each(|_| check_search(random, &engine, &settings, &documents));
    }
}

/// Checks `histories`, each a seed and a document count, on up to 8 threads.
fn check_histories(histories: impl Iterator<Item = (u64, u64)> + Send, searches_per_round: usize) {
    let histories = Mutex::new(histories);
    let take_history = || histories.lock().unwrap().next();
    std::thread::scope(|scope| {
        for _ in 0..std::thread::available_parallelism().unwrap().get().min(8) {
            scope.spawn(|| {
                while let Some((seed, document_count)) = take_history() {
                    println!("seed {seed}, {document_count} documents");
                    check_history(seed, document_count, searches_per_round);
                }
            });
        }
    });
}

#[test]
fn searches_of_medium_indexes_equal_the_model() {
    check_histories((100..106).map(|seed| (seed, 5000)), 40);
}

#[test]
#[ignore = "takes hours of CPU time; reaches batches that span more than 65,536 documents"]
fn searches_of_very_large_indexes_equal_the_model() {
    let histories = (0..4).map(|seed| (seed, 200_000));
    check_histories(histories.chain((106..200).map(|seed| (seed, 5000))), 40);
}
