//! The workload has its documented shape, and the answer checks reject wrong answers.

use std::collections::HashSet;

use lockstep_bench::audit::audit_answer;
use lockstep_bench::check::check_answer;
use lockstep_bench::model::Model;
use lockstep_bench::workload::*;

const CATALOG: Catalog = Catalog::new(7, 1000, 1);

fn build_update(number: u64, change: Change, ids: IdSet) -> Update {
    Update { number, index: 0, size: UpdateSize::Small, change, ids, price_list: None }
}

fn build_request(search: Search) -> Request {
    let searches = vec![Search { limit: PAGE_SIZE, ..search }];
    Request { kind: QueryKind::Prefix, schema: Schema::Reference, searches }
}

fn encode_answer(parts: &[Part], task_uid: u64) -> String {
    let hits: Vec<serde_json::Value> = parts
        .iter()
        .map(|part| {
            let mut json = Vec::new();
            part.write_json(Schema::Reference, &mut json);
            serde_json::from_slice(&json).unwrap()
        })
        .collect();
    serde_json::json!({"hits": hits, "lastAppliedTaskUid": task_uid}).to_string()
}

#[test]
fn reference_catalog_has_the_documented_shape() {
    let catalog = Catalog::new(1, 60_000_000, 40);
    assert!((11_000_000..13_000_000).contains(&catalog.compute_index_size(0)));
    for schema in [Schema::Reference, Schema::Fitment, Schema::Listings] {
        let catalog = Catalog { schema, ..catalog };
        let update = catalog.generate_bulk_update(0, 1, Change::Write, 4_000_000);
        let size_bytes = catalog.encode_update(&update).len();
        assert!((3_800_000..4_200_000).contains(&size_bytes), "{schema:?}: {size_bytes}");
    }
    assert_eq!(decode_id(encode_id(123_456)), 123_456);
    let searches: HashSet<_> = (0..50_000)
        .map(|number| catalog.generate_request(Mix::All, (0, 1_500_000), &[], number))
        .map(|request| (request.searches[0].query.clone(), request.searches[0].filter.clone()))
        .collect();
    assert!(searches.len() > 35_000, "{} distinct searches", searches.len());
}

#[test]
fn model_applies_updates_in_task_order() {
    let mut model = Model::new(CATALOG);
    model.record_update(13, build_update(1, Change::Write, IdSet::List(vec![4])));
    model.record_update(
        10,
        build_update(2, Change::Price, IdSet::Range { start: 0, stride: 2, count: 3 }),
    );
    model.record_update(12, build_update(3, Change::Price, IdSet::List(vec![4])));
    model.record_update(11, build_update(4, Change::Delete, IdSet::List(vec![4])));
    let revisions: Vec<_> = (9..=13)
        .map(|uid| model.get_revision(0, 4, uid).map(|revision| (revision.text, revision.price)))
        .collect();
    assert_eq!(revisions, [Some((0, 0)), Some((0, 2)), None, None, Some((1, 1))]);
    assert_eq!(model.get_revision(0, 3, 13), Some(Revision::default()));
    assert_eq!(model.get_revision(0, 1000, 13), None);
}

#[test]
fn check_rejects_old_prices_deleted_parts_and_missing_or_unrelated_hits() {
    let mut model = Model::new(CATALOG);
    model.record_update(10, build_update(1, Change::Price, IdSet::List(vec![4])));
    model.record_update(11, build_update(2, Change::Delete, IdSet::List(vec![4])));
    let get_part = |id, task_uid| model.get_part(0, id, task_uid).unwrap();
    let query = get_part(4, 9).brand.to_owned();
    let request = build_request(Search { query, source_id: Some(4), ..Search::default() });
    let is_accepted = |parts: &[Part], task_uid, min_task_uid| {
        check_answer(
            &model,
            &request,
            min_task_uid,
            &serde_json::from_str(&encode_answer(parts, task_uid)).unwrap(),
        )
        .is_ok()
    };
    assert!(is_accepted(&[get_part(4, 9)], 9, Some(9)));
    assert!(is_accepted(&[get_part(4, 10)], 10, None));
    assert!(is_accepted(&[], 11, None));
    assert!(!is_accepted(&[get_part(4, 9)], 9, Some(10)));
    assert!(!is_accepted(&[get_part(4, 9)], 10, None));
    assert!(!is_accepted(&[get_part(4, 10)], 11, None));
    assert!(!is_accepted(&[], 10, None));
    let unrelated = (5..).map(|id| get_part(id, 9)).find(|part| part.brand != get_part(4, 9).brand);
    assert!(!is_accepted(&[get_part(4, 9), unrelated.unwrap()], 9, None));
}

#[test]
fn audit_rejects_a_sorted_answer_without_the_cheapest_part() {
    let model = Model::new(CATALOG);
    let mut parts: Vec<_> = (0..1000).filter_map(|id| model.get_part(0, id, 0)).collect();
    parts.sort_by_key(|part| part.price_cents);
    let request =
        build_request(Search { price_sort: Some(Direction::Ascending), ..Search::default() });
    let is_accepted = |parts: &[Part]| {
        audit_answer(&model, &request, &serde_json::from_str(&encode_answer(parts, 0)).unwrap())
            .is_ok()
    };
    assert!(is_accepted(&parts[..20]));
    assert!(!is_accepted(&parts[1..21]));
}

#[test]
fn a_word_matches_only_within_the_edits_of_its_length() {
    let mut part = Model::new(CATALOG).get_part(0, 4, 0).unwrap();
    part.name = "zqx wobble quizzically 987123".into();
    let may_match = |word| lockstep_bench::check::may_match_any_word(&CATALOG, &part, &[word]);
    for word in ["zqx", "zqxs", "wobbel", "quizzikaly", "0987123", "wobblequiz"] {
        assert!(may_match(word), "{word}");
    }
    for word in ["qj", "zqj", "zqxj", "wubbel", "quizikaly", "987124"] {
        assert!(!may_match(word), "{word}");
    }
}
