//! Measures the CPU time that one partition of an index spends on writes, and that of halving it.
//!
//! `cargo run --release -p lockstep-search --example time_partitions -- --partitions 0,1,2,4,8`

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use clap::Parser;
use lockstep_bench::workload::{Catalog, Change, Update};
use lockstep_index::{EngineOptions, LocalShards};
use lockstep_types::{
    BatchInput, Digest, DocumentFormat, ENGINE_VERSION, IndexEngine, IndexOperation, ShardSplit,
    TaskInput, VerifiedPayload, WriteMethod,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Options {
    #[command(flatten)]
    catalog: Catalog,
    /// The numbers of partitions to compare. 0 is an unsharded engine, which is also halved.
    #[arg(long, value_delimiter = ',', default_value = "0,1,2,4,8")]
    partitions: Vec<u32>,
    /// Small update tasks after the load.
    #[arg(long, default_value_t = 1000)]
    updates: u64,
    #[arg(long, default_value_t = 8)]
    threads: usize,
}

type Task = (IndexOperation, VerifiedPayload);

fn create_payload(bytes: Vec<u8>) -> VerifiedPayload {
    VerifiedPayload { hash: Digest(blake3::hash(&bytes).into()), bytes: Arc::new(bytes) }
}

fn create_task(catalog: &Catalog, update: &Update) -> Task {
    let index_uid = Catalog::get_index_uid(0);
    let is_price = matches!(update.change, Change::Price);
    let operation = match update.change {
        Change::Delete => IndexOperation::DeleteDocumentsById { index_uid, version: None },
        _ => IndexOperation::WriteDocuments {
            index_uid,
            method: if is_price { WriteMethod::Update } else { WriteMethod::Replace },
            format: DocumentFormat::Json,
            primary_key: Some("id".into()),
            skip_creation: is_price,
            allow_index_creation: true,
            full_feed: None,
            version: None,
        },
    };
    (operation, create_payload(catalog.encode_update(update)))
}

fn create_batch(shards: &LocalShards, task: Option<&Task>) -> BatchInput {
    let uid = shards.list_versions()[0].position.map_or(0, |position| position.batch_uid + 1);
    let (operation, payload) = task.cloned().unzip();
    let tasks = vec![TaskInput { uid, enqueued_at: uid, operation, payload }];
    BatchInput { uid, engine_version: ENGINE_VERSION, tasks }
}

/// Returns the size of the decision's metadata.
fn apply_task(shards: &mut LocalShards, task: &Task) -> usize {
    let batch = create_batch(shards, Some(task));
    let (result, size_bytes) = match shards.list_versions()[0].get_shard() {
        None => (shards.engines[0].apply_batch(&batch).unwrap(), 0),
        Some(_) => {
            shards.apply_batch(&batch).map(|it| (it.result, it.metadata_changes.len())).unwrap()
        }
    };
    assert_eq!(result.outcomes[0].error, None);
    size_bytes
}

fn run_merges(shards: &LocalShards) {
    shards.engines.iter().for_each(|engine| engine.run_pending_merges(|| {}).unwrap());
}

fn measure_cpu_seconds(run: impl FnOnce()) -> f64 {
    let read_time = || rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    let start = read_time();
    run();
    Duration::try_from(read_time() - start).unwrap().as_secs_f64()
}

fn time_halving(shards: &mut LocalShards, updates: &[Task]) {
    let halved_indexes = BTreeSet::from([Catalog::get_index_uid(0)]);
    let split = ShardSplit { source: 0, target: 1, halved_indexes, ..ShardSplit::default() };
    let context = lockstep_types::ShardContext { split: Some(split.clone()), ..Default::default() };
    let time_batch = |shards: &LocalShards| {
        let batch = create_batch(shards, None);
        measure_cpu_seconds(|| {
            drop(shards.engines[0].compute_shard_batch(&batch, &context).unwrap())
        })
    };
    let unprepared = time_batch(shards);
    // This releases the computed batch.
    run_merges(shards);
    let preparation = measure_cpu_seconds(|| shards.engines[0].prepare_split(&split, 0).unwrap());
    for task in updates {
        apply_task(shards, task);
    }
    let prepared = time_batch(shards);
    println!(
        "halving: batch {unprepared:.3} s; or preparation {preparation:.3} s and, {} tasks later, \
         batch {prepared:.3} s",
        updates.len()
    );
}

fn main() {
    let Options { catalog, partitions, updates, threads } = Options::parse();
    let index_uid = Catalog::get_index_uid(0);
    let settings = (
        IndexOperation::UpdateSettings { index_uid, allow_index_creation: true },
        create_payload(catalog.build_settings().to_string().into()),
    );
    let load = Vec::from_iter(catalog.generate_load(0).map(|it| create_task(&catalog, &it)));
    let updates = Vec::from_iter(
        (1..=updates + 100).map(|it| create_task(&catalog, &catalog.generate_update(0, it))),
    );
    let (updates, later_updates) = updates.split_at(updates.len() - 100);
    for partition_count in partitions {
        let directory = tempfile::tempdir().unwrap();
        let options = EngineOptions {
            indexing_thread_count: threads,
            merges_in_background: false,
            ..EngineOptions::default()
        };
        let shards = &mut match partition_count {
            0 => LocalShards::create_unsharded(directory.path(), options).unwrap(),
            count => LocalShards::create(directory.path(), options, count).unwrap(),
        };
        apply_task(shards, &settings);
        let load_seconds = measure_cpu_seconds(|| {
            for task in &load {
                shards.engines.iter().for_each(|it| it.prepare_task(&task.0, &task.1).unwrap());
                apply_task(shards, task);
            }
        });
        let merge_seconds = measure_cpu_seconds(|| run_merges(shards));
        let (mut update_seconds, mut sizes) = (0.0, Vec::new());
        for tasks in updates.chunks(10) {
            update_seconds +=
                measure_cpu_seconds(|| sizes.extend(tasks.iter().map(|it| apply_task(shards, it))));
            run_merges(shards);
        }
        sizes.sort_unstable();
        let engine_count = shards.engines.len() as f64;
        println!(
            "{partition_count} partitions, each: load {:.2} s, merges {:.2} s, update {:.0} µs; \
             decision metadata: median {} B, max {} B; {} revisions",
            load_seconds / engine_count,
            merge_seconds / engine_count,
            update_seconds * 1e6 / engine_count / updates.len() as f64,
            sizes[sizes.len() / 2],
            sizes[sizes.len() - 1],
            shards.revision_count
        );
        if partition_count == 0 {
            time_halving(shards, later_updates);
        }
    }
}
