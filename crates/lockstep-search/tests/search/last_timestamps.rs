//! Timestamps on 9999-12-31, which many systems use for "no end".

use itertools::{Itertools, iproduct};
use lockstep_bench::workload::Random;
use lockstep_types::WriteMethod;
use serde_json::{Value, json};

use crate::client::INDEX_UID;
use crate::harness::TestEngine;

/// Each timestamp with the rank of its instant.
const TIMESTAMPS: [(&str, u8); 12] = [
    ("9999-12-31T23:59:59-05:00", 7),
    ("9999-12-31T23:59:59Z", 5),
    ("9999-12-31T23:59:59.000Z", 5),
    ("9999-12-31 23:59:59+00:00", 5),
    ("9999-12-31T23:59:59.999999999Z", 6),
    ("9999-12-31T23:00:00+01:00", 3),
    ("9999-12-31T22:30:00Z", 4),
    ("9999-12-31T01:00:00+05:00", 2),
    ("9999-12-30T20:00:00Z", 2),
    ("9999-12-01T00:00:00+01:00", 1),
    ("9999-11-30T23:00:00Z", 1),
    ("2026-06-01T00:00:00Z", 0),
];

/// The odd ids get their values by an update.
fn create_engine() -> TestEngine {
    let settings = json!({"filterableAttributes": ["until"], "sortableAttributes": ["until"], "searchableAttributes": ["name"]});
    let create_document = |id: usize| json!({"id": id, "until": TIMESTAMPS[id].0});
    let documents = (0..TIMESTAMPS.len())
        .map(|id| if id % 2 == 0 { create_document(id) } else { json!({"id": id, "until": 0}) });
    let engine = TestEngine::with_index(settings, documents.collect());
    let updates: Value = (1..TIMESTAMPS.len()).step_by(2).map(create_document).collect();
    engine.write_documents(INDEX_UID, WriteMethod::Update, updates.to_string());
    engine
}

#[test]
fn timestamps_of_the_year_9999_are_sorted_by_instant() {
    let engine = create_engine();
    let mut expected = Vec::from_iter(0..TIMESTAMPS.len() as u64);
    expected.sort_by_key(|&id| TIMESTAMPS[id as usize].1);
    let ids = engine.search_ids(json!({"sort": ["until:asc"]}));
    assert_eq!(ids, expected, "the timestamps are not sorted by instant");
}

#[test]
fn timestamps_of_the_year_9999_are_filtered_by_instant() {
    let engine = create_engine();
    for (bound, bound_rank) in TIMESTAMPS {
        for (operator, orderings) in
            [("=", 0..=0), ("<", -1..=-1), ("<=", -1..=0), (">", 1..=1), (">=", 0..=1)]
        {
            let is_match =
                |&id: &u64| orderings.contains(&(TIMESTAMPS[id as usize].1.cmp(&bound_rank) as i8));
            let expected = Vec::from_iter((0..TIMESTAMPS.len() as u64).filter(is_match));
            let filter = format!("until {operator} '{bound}'");
            assert_eq!(engine.search_ids(json!({"filter": filter})), expected, "{filter}");
        }
    }
    let date = json!([{"id": 12, "until": "9999-12-31"}]);
    engine.write_documents(INDEX_UID, WriteMethod::Replace, date.to_string());
    for (filter, expected) in [
        ("until IN [9999-12-31, '9999-12-31T22:00:00Z']", &[5, 12][..]),
        ("until 9999-12-31 TO '9999-12-31T22:30:00Z'", &[5, 6, 7, 12]),
        ("until STARTS WITH '9999-12-31T23:59'", &[0, 1, 2, 4]),
        ("until < 9999-12-31", &[8, 9, 10, 11]),
    ] {
        assert_eq!(engine.search_ids(json!({"filter": filter})), expected, "{filter}");
    }
}

#[test]
fn a_date_filter_reads_each_spelling_of_one_instant() {
    let documents =
        json!([{"id": 1, "until": ["2026-12-31T23:00:00Z", "2027-01-01T00:00:00+01:00"]}]);
    let engine = TestEngine::with_index(json!({"filterableAttributes": ["until"]}), documents);
    let ids = engine.search_ids(json!({"filter": "until >= '2027-01-01'"}));
    assert_eq!(ids, [1], "a spelling of the instant is lost");
}

/// The first index gets only the smallest spelling of an instant in each document, so it is
/// the reference for facets, sorting and distinct.
#[test]
fn further_spellings_of_an_instant_change_only_filters() {
    let paths = ["until", "offers"];
    let settings = json!({"filterableAttributes": paths, "sortableAttributes": paths, "searchableAttributes": ["name"]});
    let engines = [(); 2].map(|()| TestEngine::with_index(settings.clone(), json!([])));
    let timestamps = TIMESTAMPS.map(|(text, _)| text.replacen("9999", "2027", 1));
    let (random, mut rows) = (&mut Random::from_key(&[2]), vec![Vec::new(); 6000]);
    for (round, stride) in [1, 900, 7, 2, 300].into_iter().enumerate() {
        let update_document = |id: usize| {
            let indexes = Vec::from_iter((0..=id % 4).map(|_| random.sample_below(12) as usize));
            rows[id] = Vec::from_iter(indexes.iter().map(|&index| &timestamps[index]));
            let find_smallest = |&index: &usize| {
                let equals = indexes.iter().filter(|&&it| TIMESTAMPS[it].1 == TIMESTAMPS[index].1);
                equals.map(|&it| &timestamps[it]).min().unwrap()
            };
            [&indexes.iter().map(find_smallest).collect_vec(), &rows[id]].map(|row| {
                let offers = json!([{"shop": 1, "until": row}, {"shop": 2, "until": row[0]}]);
                json!({"id": id, "name": "bolt", "until": row, "offers": offers})
            })
        };
        let pairs = (0..6000).step_by(stride).map(update_document).collect_vec();
        for (index, engine) in engines.iter().enumerate() {
            let documents = Value::from_iter(pairs.iter().map(|pair| pair[index].clone()));
            let method = [WriteMethod::Replace, WriteMethod::Update][round % 2];
            engine.write_documents(INDEX_UID, method, documents.to_string());
            if round == 3 {
                engine.engine.run_pending_merges(|| {}).unwrap();
            }
        }
        for (template, date) in iproduct!(
            ["until OP", "offers.until OP", "offers.{shop = 1 AND until OP}"],
            ["2027-12-01", "2027-12-31"]
        ) {
            for (operator, is_below) in [("<", true), (">=", false)] {
                let filter = template.replace("OP", &format!("{operator} '{date}'"));
                let ids = rows
                    .iter()
                    .positions(|row| row.iter().any(|it| (it.as_str() < date) == is_below));
                let expected = Vec::from_iter(ids.map(|id| id as u64).take(1000));
                let actual = engines[1].search_ids(json!({"filter": filter, "limit": 1000}));
                assert_eq!(actual, expected, "{filter} in round {round}");
            }
        }
        let filters = ["", "until > '2027-12-31T22:10:00Z'", "offers.{shop = 1 AND until EXISTS}"];
        let parameters = [
            ("sort", json!(["until:desc"])),
            ("sort", json!(["offers.until:asc"])),
            ("facets", json!(["until", "offers.until"])),
        ];
        for (query, filter, (name, value), distinct) in
            iproduct!(["", "bolt"], filters, parameters, [None, Some("until")])
        {
            let body = json!({"q": query, "filter": filter, name: value, "distinct": distinct, "page": 1, "attributesToRetrieve": ["id"]});
            let [expected, actual] = engines.each_ref().map(|engine| {
                let mut response = engine.run_search(body.clone()).unwrap();
                response["processingTimeMs"].take();
                response
            });
            assert_eq!(actual, expected, "{body} in round {round}");
        }
    }
}
