//! Seeded random searches equal the brute-force model, whatever the segment layout (I14).

use itertools::Itertools;
use lockstep_bench::workload::Random;
use lockstep_types::{IndexEngine, WriteMethod};
use serde_json::{Value, json};

use crate::client::{INDEX_UID, get_ids};
use crate::harness::TestEngine;
use crate::text_model::*;

/// Few syllables make prefixes, typos, splits and joins of other words common.
fn generate_word(random: &mut Random, vocabulary_size: u64) -> String {
    let mut word = Random::from_key(&[random.sample_zipf(vocabulary_size)]);
    let syllable_count = word.choose_item(&[1, 1, 2, 2, 3, 3, 4, 5]);
    (0..syllable_count)
        .map(|_| word.choose_item(&["a", "ba", "ab", "cab", "do", "rod", "ca"]))
        .collect()
}

fn generate_words(random: &mut Random, max_count: u64, vocabulary_size: u64) -> Vec<String> {
    (0..=random.sample_below(max_count)).map(|_| generate_word(random, vocabulary_size)).collect()
}

fn generate_document(random: &mut Random, id: u64) -> Document {
    let generate_code = |random: &mut Random| {
        (0..=random.sample_below(4))
            .map(|_| random.choose_item(&["0", "1", "27", "a", "k"]))
            .collect()
    };
    let generate_part_number =
        |random: &mut Random| (0..=random.sample_below(3)).map(|_| generate_code(random)).collect();
    let max_length = if random.sample_percent(1) { 400 } else { 10 };
    let values = [
        (0..random.sample_below(3)).map(|_| generate_part_number(random)).collect(),
        vec![generate_words(random, 4, 30)],
        (0..random.sample_below(3)).map(|_| generate_words(random, max_length, 20_000)).collect(),
    ];
    Document { id, values, price: random.sample_below(100), group: random.sample_zipf(100) }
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
    let generate_text = |random: &mut Random| generate_words(random, 2, 30).join(" ");
    let settings = ModelSettings {
        rules,
        weights: random.choose_item(&[[0, 0, 0], [0, 1, 2], [2, 0, 1]]),
        synonyms: (0..random.sample_below(4))
            .map(|_| (generate_text(random), vec![generate_text(random), generate_text(random)]))
            .collect(),
        field_without_typos: random.choose_item(&[None, None, Some(1)]),
        is_proximity_by_attribute: random.sample_percent(15),
        has_part_numbers: random.sample_percent(40),
    };
    let searchable = (0..FIELDS.len())
        .sorted_by_key(|&field| settings.weights[field])
        .map(|field| FIELDS[field]);
    let body = json!({
        "rankingRules": settings.rules,
        "searchableAttributes": if settings.weights == [0; 3] { vec!["text"] } else { searchable.collect() },
        "filterableAttributes": ["price", "group"],
        "sortableAttributes": ["price"],
        "synonyms": settings.synonyms,
        "typoTolerance": {"disableOnAttributes": Vec::from_iter(settings.field_without_typos.map(|field| FIELDS[field]))},
        "proximityPrecision": if settings.is_proximity_by_attribute { "byAttribute" } else { "byWord" },
        "partNumberAttributes": Vec::from_iter(settings.has_part_numbers.then_some(FIELDS[0])),
    });
    (settings, body)
}

fn generate_query(random: &mut Random, documents: &[Document]) -> ModelQuery {
    let document = &documents[random.sample_below(documents.len() as u64) as usize];
    let words = document.values.iter().flatten().flatten().collect_vec();
    let mut index = random.sample_below(words.len().min(12) as u64) as usize;
    let mut take_word = |random: &mut Random| {
        index += random.choose_item(&[1, 1, 1, 1, 2, 5]);
        words[(index - 1) % words.len()].clone()
    };
    let mut terms = Vec::new();
    for remaining_count in (0..random.choose_item(&[1, 1, 2, 2, 2, 3, 3, 4, 6])).rev() {
        let mut term = Term { words: vec![take_word(random)], is_phrase: random.sample_percent(8) };
        let word = &mut term.words[0];
        let offset = random.sample_below(word.len() as u64) as usize;
        match random.sample_below(10) {
            count if term.is_phrase => term.words.extend((0..count % 3).map(|_| take_word(random))),
            0 => word.push_str(&take_word(random)),
            1 => word.insert(offset, 'd'),
            2..6 if remaining_count == 0 => word.truncate(offset + 1),
            _ => {}
        }
        terms.push(term);
    }
    let negation = random.sample_percent(10).then(|| generate_words(random, 2, 30));
    ModelQuery {
        terms,
        ends_with_prefix: negation.is_none() && random.sample_percent(85),
        negation,
        strategy: random.choose_item(&["last", "last", "last", "all", "frequency"]),
        searched_fields: if random.sample_percent(10) {
            1..2 + random.sample_below(2) as usize
        } else {
            0..3
        },
        max_price: random.choose_item(&[0, 10, 80, 100, 100, 100]),
        is_sorted: random.sample_percent(20),
        is_distinct: random.sample_percent(10),
    }
}

fn create_request(query: &ModelQuery) -> Value {
    let render_words = |words: &[String], is_phrase| {
        if is_phrase { format!("\"{}\"", words.join(" ")) } else { words[0].clone() }
    };
    let negation =
        query.negation.iter().map(|words| format!("-{}", render_words(words, words.len() > 1)));
    let text = query
        .terms
        .iter()
        .map(|term| render_words(&term.words, term.is_phrase))
        .chain(negation)
        .join(" ");
    json!({
        "q": if query.ends_with_prefix { text } else { text + " " },
        "matchingStrategy": query.strategy,
        "attributesToRetrieve": ["id"],
        "attributesToSearchOn": (query.searched_fields.len() < FIELDS.len()).then(|| &FIELDS[query.searched_fields.clone()]),
        "filter": (query.max_price < 100).then(|| format!("price <= {}", query.max_price)),
        "sort": query.is_sorted.then_some(["price:asc"]),
        "distinct": query.is_distinct.then_some("group"),
    })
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
    let facet = if query.is_distinct { "group" } else { "price" };
    for (page_size, page, has_facets) in
        [(1, 1, false), (20, 1, false), (7, 3, true), (300, 1, false)]
    {
        let mut request = create_request(&query);
        (request["hitsPerPage"], request["page"]) = (page_size.into(), page.into());
        request["facets"] = json!(has_facets.then_some([facet]));
        let response = engine.run_search(request.clone()).unwrap();
        let expected_ids = expected
            .iter()
            .skip((page - 1) * page_size)
            .take(page_size)
            .map(|document| document.id)
            .collect_vec();
        assert_eq!(get_ids(&response["hits"]), expected_ids, "{request} with {settings:?}");
        assert_eq!(response["totalHits"], expected.len().min(1000), "{request} with {settings:?}");
        if has_facets {
            let counts = expected.iter().counts_by(|document| {
                if query.is_distinct { document.group } else { document.price }
            });
            assert_eq!(
                response["facetDistribution"][facet],
                json!(counts),
                "{request} with {settings:?}"
            );
        }
    }
}

fn write_documents(engine: &TestEngine, documents: &mut Vec<Document>, written: Vec<Document>) {
    let encode_document = |document: &Document| {
        let mut json = json!({"id": document.id, "price": document.price, "group": document.group});
        for (path, values) in FIELDS.iter().zip(&document.values) {
            json["text"][&path["text.".len()..]] =
                values.iter().map(|words| words.join(" ")).collect();
        }
        json
    };
    engine.write_documents(
        INDEX_UID,
        WriteMethod::Replace,
        Value::from_iter(written.iter().map(encode_document)).to_string(),
    );
    let mut written =
        std::collections::BTreeMap::from_iter(written.into_iter().map(|new| (new.id, new)));
    for document in documents.iter_mut() {
        if let Some(new) = written.remove(&document.id) {
            *document = new;
        }
    }
    documents.extend(written.into_values());
}

/// Searches after a bulk load, then after each of several rounds of writes, merges and restarts.
fn check_history(seed: u64, document_count: u64, searches_per_round: usize) {
    let random = &mut Random::from_key(&[seed, document_count]);
    let directory = tempfile::tempdir().unwrap();
    let mut engine = TestEngine::open(Some(directory.path()));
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
        if round == 2 {
            engine
                .engine
                .commit_checkpoint(&engine.engine.create_checkpoint().unwrap().unwrap())
                .unwrap();
            drop(engine);
            engine = TestEngine::open(Some(directory.path()));
        } else if round == 3 {
            engine.engine.run_pending_merges(|| {}).unwrap();
        }
        (0..searches_per_round).for_each(|_| check_search(random, &engine, &settings, &documents));
    }
}

#[test]
fn searches_of_small_indexes_equal_the_model() {
    (0..24).for_each(|seed| check_history(seed, 16 + seed * 10, 20));
}

#[test]
fn searches_of_large_indexes_equal_the_model() {
    (0..3).for_each(|seed| check_history(seed, 5000, 12));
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

#[test]
#[ignore = "takes minutes; reaches batches that span more than 65,536 documents"]
fn searches_of_very_large_indexes_equal_the_model() {
    (0..4).for_each(|seed| check_history(seed, 200_000, 40));
    (100..200).for_each(|seed| check_history(seed, 5000, 40));
}
