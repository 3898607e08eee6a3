//! Seeded property test of I4, I14 and I15: outcomes, documents, text, columns and digests equal a
//! model, whatever the batching, merge timing, thread count, preparations, restarts and rebuilds.

mod concurrency;

use std::collections::BTreeMap;
use std::sync::Arc;

use lockstep_index::analysis::Namespace;
use lockstep_index::filter::evaluate_deletion_filter;
use lockstep_index::{Change, EngineOptions, IndexView, MergePolicy, SegmentView};
use lockstep_types::{Checkpoint, Digest, ENGINE_VERSION, IndexEngine, TaskOutcome};
use rand::prelude::*;
use serde_json::{Value, json};

use crate::change_log::assert_changes_equal_difference;
use crate::generator::{PRICE_COUNT, TaskGenerator, VersionMode, WORDS};
use crate::harness::shard_oracle::read_changes;
use crate::harness::{Task, TestEngine, compute_enqueued_at, list_documents, select_documents};
use crate::model::{Model, ModelIndex};
use crate::refusals::Refusal;

const TASK_COUNT: usize = 150;
const DEFAULT_SEED_COUNT: u64 = 40;

/// By default seed, the most tasks that may fail as too late. It is 0 for the other default seeds.
const MAX_REFUSAL_COUNTS: [(u64, usize); 9] =
    [(5, 2), (7, 2), (8, 5), (17, 1), (22, 1), (25, 1), (26, 3), (31, 1), (38, 2)];

/// The state after one task.
struct Expectation {
    model: Model,
    outcome: TaskOutcome,
    digest: Digest,
    changes: Vec<Change>,
}

fn find_word(segment: &SegmentView, word: &str) -> Vec<u32> {
    let mut ordinals = Vec::new();
    if let Some(terms) = segment.text().find_terms(Namespace::Words, word, false) {
        segment
            .text()
            .visit_occurrences(terms, &mut Vec::new(), |found| ordinals.push(found.ordinal));
    }
    ordinals
}

fn assert_index_equals_model(index: &IndexView, model: &ModelIndex) {
    let select_expected = |predicate: &dyn Fn(&Value) -> bool| {
        Vec::from_iter(
            model.documents.iter().filter(|document| predicate(document)).map(Value::to_string),
        )
    };
    let documents = select_expected(&|_| true);
    assert_eq!(list_documents(index), documents);
    assert_eq!(index.get_stats().document_bytes, documents.concat().len() as u64);
    assert!(index.segments().iter().all(|segment| segment.live_count() > 0));
    let mut field_counts = BTreeMap::new();
    for name in model.documents.iter().flat_map(|document| document.as_object().unwrap().keys()) {
        *field_counts.entry(name.clone()).or_insert(0) += 1;
    }
    assert_eq!(*index.field_distribution(), field_counts);

    let assert_filter = |attribute: &str, filter: String, predicate: &dyn Fn(&Value) -> bool| {
        if model.has_setting("filterableAttributes", attribute) {
            let matches = evaluate_deletion_filter(index, &json!(filter)).unwrap();
            let actual = select_documents(index, |segment_index, ordinal| {
                matches[segment_index].contains(ordinal)
            });
            assert_eq!(actual, select_expected(predicate), "{filter}");
        }
    };
    for value in 0..PRICE_COUNT {
        assert_filter("price", format!("price = {value}"), &|document| document["price"] == value);
        assert_filter("size", format!("size.width = {value}"), &|document| {
            document["size"]["width"] == value || document["size.width"] == value
        });
    }
    for value in (0..PRICE_COUNT).filter(|_| model.settings["searchableAttributes"].is_null()) {
        let find_price = |segment: &SegmentView| {
            let (matches, mut ordinals) =
                (segment.find_scalar_matches(&value.to_string(), false), Vec::new());
            let prices = matches.iter().filter(|found| found.field_name == "price");
            prices.for_each(|found| found.append_ordinals(0..u32::MAX, &mut ordinals));
            ordinals
        };
        let matches = Vec::from_iter(index.segments().iter().map(find_price));
        assert_eq!(
            select_documents(index, |segment_index, ordinal| matches[segment_index]
                .contains(&ordinal)),
            select_expected(&|document| document["price"] == value)
        );
    }
    let searches_tags = model.settings["searchableAttributes"].is_null()
        || model.has_setting("searchableAttributes", "tags");
    for word in WORDS {
        let has_tag = |document: &Value| {
            document["tags"].as_array().is_some_and(|tags| tags.contains(&json!(word)))
        };
        assert_filter("tags", format!("tags = {word}"), &has_tag);
        let matches =
            Vec::from_iter(index.segments().iter().map(|segment| find_word(segment, word)));
        assert_eq!(
            select_documents(index, |segment_index, ordinal| matches[segment_index]
                .contains(&ordinal)),
            select_expected(
                &|document| document["name"] == word || searches_tags && has_tag(document)
            ),
            "{word}"
        );
    }
}

/// Applies each task by itself, with no merge, preparation or restart.
fn compute_expectations(tasks: &[Task], engine_version: u32) -> Vec<Expectation> {
    let (mut reference, mut model) =
        (TestEngine::new(), Model { engine_version, ..Model::default() });
    reference.engine_version = engine_version;
    let apply_task = |task: &Task| {
        let enqueued_at = compute_enqueued_at(reference.get_applied_count() as u64);
        let outcome = reference.apply_task(task.clone());
        let details: Value = outcome.details_json.as_deref().unwrap_or("{}").parse().unwrap();
        let count = details["indexedDocuments"].as_u64().or(details["deletedDocuments"].as_u64());
        let result =
            outcome.error.as_ref().map_or(Ok(count.unwrap_or(0) as usize), |error| Err(error.code));
        let old_model = model.clone();
        let expected = model.apply_task(task, enqueued_at);
        let refusal = outcome.error.as_ref().and_then(Refusal::from_error);
        if refusal.as_ref().is_some_and(|refusal| model.allowed_refusals.contains(refusal)) {
            model = old_model.clone();
        } else {
            assert_eq!(
                result,
                expected,
                "{refusal:?} {:?} {}",
                task.operation,
                task.payload.trim()
            );
        }
        let task_uid = reference.get_position().unwrap().task_uid;
        let changes = read_changes(&[reference.engine.get_version().unwrap()], task_uid, 1000);
        assert_changes_equal_difference(&changes, task, [&old_model, &model]);
        Expectation {
            changes,
            model: model.clone(),
            outcome,
            digest: reference.get_position().unwrap().digest,
        }
    };
    tasks.iter().map(apply_task).collect()
}

/// Prepares some future tasks, applies one batch, and compares the result.
fn apply_random_batch(
    engine: &TestEngine,
    tasks: &[Task],
    expectations: &[Expectation],
    random: &mut StdRng,
) {
    let start = engine.get_applied_count();
    for task in tasks[start..].iter().take(10).filter(|_| random.random_bool(0.25)) {
        engine.prepare_task(task);
    }
    if random.random_bool(0.5) {
        engine.engine.refresh_preparations().unwrap();
    }
    let end = tasks.len().min(start + random.random_range(1..4));
    if start < end {
        let result = engine.try_apply_batch(&tasks[start..end]).unwrap();
        assert_eq!(
            result.outcomes,
            Vec::from_iter(
                expectations[start..end].iter().map(|expected| expected.outcome.clone())
            )
        );
    }
    assert_state(engine, expectations);
}

fn assert_state(engine: &TestEngine, expectations: &[Expectation]) {
    let version = engine.engine.get_version().unwrap();
    let Some(position) = version.position else { return assert!(version.indexes.is_empty()) };
    let expected = &expectations[position.task_uid as usize];
    assert!(version.indexes.keys().eq(expected.model.indexes.keys()));
    for (uid, index) in &version.indexes {
        assert_index_equals_model(index, &expected.model.indexes[uid]);
    }
    assert_eq!(position.digest, expected.digest);
}

/// The model permits a refusal and never requires one, so this detects an engine that refuses more.
fn assert_refusal_count(seed: u64, engine_version: u32, expectations: &[Expectation]) {
    let errors = expectations.iter().filter_map(|expected| expected.outcome.error.as_ref());
    let refusals = Vec::from_iter(errors.filter_map(Refusal::from_error));
    if (seed, engine_version) == (29, ENGINE_VERSION) {
        // A `PUT` follows the row of a feed, and undoes a deletion by filter whose other fields are gone.
        return assert_eq!(refusals, [Refusal::DeletedValue("6".to_owned())]);
    }
    let max_count = BTreeMap::from(MAX_REFUSAL_COUNTS).get(&seed).copied().unwrap_or(0);
    assert!(
        seed >= DEFAULT_SEED_COUNT || refusals.len() <= max_count,
        "seed {seed} has more than {max_count} refusals: {refusals:?}"
    );
}

/// Gives the sections of `kinds` another format version, and content that no reader can parse.
fn invalidate_sections(checkpoint: &Checkpoint, kinds: &[&str], version: u8) -> Checkpoint {
    let (mut rest, mut manifest) = (&checkpoint.manifest[..], Vec::new());
    while let Some((&byte, tail)) = rest.split_first() {
        manifest.push(byte);
        rest = tail;
        // In MessagePack, 0x92 begins the pair of the version and the section's number.
        let key = &manifest[..manifest.len() - 1];
        if byte == 0x92 && kinds.iter().any(|kind| key.ends_with(kind.as_bytes())) {
            manifest.extend([version, 0]);
            rest = &rest[2 + usize::from(rest[1].saturating_sub(0xCB))..];
        }
    }
    Checkpoint { manifest, ..checkpoint.clone() }
}

/// Loads or installs the state of `engine` from a checkpoint of an older or a newer format.
fn rebuild_sections(engine: &TestEngine, random: &mut StdRng) {
    let kinds = [&["text"][..], &["scalars"], &["columns"], &["text", "scalars", "columns"]];
    let (kinds, version) = (kinds.choose(random).unwrap(), *[2, 99].choose(random).unwrap());
    let checkpoint = invalidate_sections(&engine.commit_checkpoint(), kinds, version);
    if random.random() {
        engine.engine.commit_checkpoint(&Arc::new(checkpoint.clone())).unwrap();
        assert_eq!(engine.engine.load_committed_state().unwrap(), Some(checkpoint.position));
    } else {
        assert!(engine.engine.set_transfer_target(&checkpoint).unwrap().is_empty());
        engine.engine.install_checkpoint(&checkpoint).unwrap();
    }
    let has_segments = checkpoint.manifest.windows(7).any(|bytes| bytes == b"scalars");
    let committed = engine.engine.get_committed_checkpoint().unwrap();
    assert!(!has_segments || committed.manifest != checkpoint.manifest, "nothing was rebuilt");
}

fn run_seed(seed: u64, engine_version: u32, rebuilds: bool) {
    println!("seed {seed}");
    let random = &mut StdRng::seed_from_u64(seed);
    let mode = [VersionMode::None, VersionMode::Numbers, VersionMode::Times][seed as usize % 3];
    let mut generator = TaskGenerator { random, mode, task_uid: 0 };
    let tasks = Vec::from_iter((0..TASK_COUNT).map(|_| generator.generate_task()));
    let expectations = compute_expectations(&tasks, engine_version);
    assert_refusal_count(seed, engine_version, &expectations);
    let mut engine = TestEngine::with_options(EngineOptions {
        indexing_thread_count: random.random_range(1..4),
        merges_in_background: seed.is_multiple_of(4),
        merge_policy: MergePolicy {
            max_merge_bytes: random.random_range(500..5000),
            large_merge_bytes: random.random_range(0..2000),
            tail_document_count: random.random_range(1..200),
        },
        storage_limits: lockstep_index::StorageLimits {
            max_heap_section_bytes: random.random_range(200..5000),
            max_segment_document_count: random.random_range(5..100),
            max_build_bytes: random.random_range(200..3000),
            max_merge_heap_bytes: 1 << random.random_range(10..30),
            min_compressed_bytes: random.random_range(100..2000),
        },
        ..EngineOptions::default()
    });
    engine.engine_version = engine_version;
    while engine.get_applied_count() < TASK_COUNT {
        apply_random_batch(&engine, &tasks, &expectations, random);
        match random.random_range(0..40) {
            0..12 => {
                let interleave_batches = || {
                    for _ in 0..random.random_range(0..3) {
                        apply_random_batch(&engine, &tasks, &expectations, random);
                    }
                };
                engine.engine.run_pending_merges(interleave_batches).unwrap();
            }
            12..16 if rebuilds => rebuild_sections(&engine, random),
            12..16 => drop(engine.commit_checkpoint()),
            16..18 => {
                let committed =
                    engine.engine.get_committed_checkpoint().map(|checkpoint| checkpoint.position);
                if random.random_bool(0.7) {
                    engine = engine.reopen();
                }
                assert_eq!(engine.engine.load_committed_state().unwrap(), committed);
            }
            _ => continue,
        }
        assert_state(&engine, &expectations);
    }
    let page_length = random.random_range(1..50);
    assert_eq!(
        read_changes(&[engine.engine.get_version().unwrap()], 0, page_length),
        Vec::from_iter(expectations.into_iter().flat_map(|expected| expected.changes))
    );
    assert_eq!(engine.engine.scrub_state().unwrap(), engine.get_position());
}

/// `LOCKSTEP_TEST_SEED_COUNT` selects a longer run.
fn run_seeds(engine_version: u32) {
    const THREAD_COUNT: usize = 4;
    let seed_count = std::env::var("LOCKSTEP_TEST_SEED_COUNT")
        .map_or(DEFAULT_SEED_COUNT, |count| count.parse().unwrap());
    std::thread::scope(|scope| {
        for first_seed in 0..THREAD_COUNT {
            let seeds = (first_seed as u64..seed_count).step_by(THREAD_COUNT);
            scope.spawn(move || seeds.for_each(|seed| run_seed(seed, engine_version, false)));
        }
    });
}

#[test]
fn state_depends_only_on_the_task_sequence() {
    run_seeds(ENGINE_VERSION);
}

#[test]
fn batches_of_cluster_version_2_keep_their_rules() {
    run_seeds(2);
}

/// A large payload has two unversioned rows of one id, and a later write has its `enqueuedAt` as a version.
#[test]
fn rows_of_cluster_version_2_share_their_time_in_seed_119() {
    run_seed(119, 2, false);
}

#[test]
fn keys_have_the_order_of_the_model_in_seed_1901() {
    run_seed(1901, ENGINE_VERSION, false);
}

/// Each seed has lost the record that a feed named a document, or has kept a floor of an older feed.
#[test]
fn rows_of_a_feed_keep_their_versions_in_rare_seeds() {
    [112, 169, 265, 289, 409].into_iter().for_each(|seed| run_seed(seed, ENGINE_VERSION, false));
}

/// A feed has named a document with an outdated row, between the deletion and a newer filter.
#[test]
fn a_late_deletion_by_filter_has_the_result_of_the_model_in_seed_422() {
    run_seed(422, ENGINE_VERSION, false);
}

#[test]
fn a_rebuild_of_derived_sections_changes_no_state() {
    (0..12).for_each(|seed| run_seed(seed, ENGINE_VERSION, true));
}
