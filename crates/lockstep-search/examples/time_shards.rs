//! Compares the CPU time and the responses of a partitioned index with those of the whole index.
//!
//! `cargo run --release -p lockstep-search --example time_shards -- --data-dir DIR --partitions 4`

#[path = "../tests/search/harness.rs"]
mod harness;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use clap::Parser;
use harness::TestEngine;
use lockstep_bench::workload::{Catalog, Change, Mix};
use lockstep_index::{Engine, EngineOptions, LocalShards, Version};
use lockstep_search::*;
use lockstep_types::{IndexEngine, MemoryBudget, WorkContext, WriteMethod};
use serde_json::Value;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// One shard executes the calls of this many requests in a row, so that the CPU caches hold its data,
/// as they do on its own node.
const BATCH_LENGTH: usize = 2000;

#[derive(Parser)]
struct Options {
    #[command(flatten)]
    catalog: Catalog,
    #[arg(long, value_enum, default_value = "all")]
    mix: Mix,
    /// Keeps the indexes here, and reuses those that exist.
    #[arg(long)]
    data_dir: PathBuf,
    #[arg(long)]
    partitions: u32,
    /// Update tasks to apply after loading a new index.
    #[arg(long, default_value_t = 1000)]
    updates: u64,
    /// The timed batches of 2,000 requests. Two more precede them.
    #[arg(long, default_value_t = 5)]
    batches: usize,
    /// Times only these kinds of request.
    #[arg(long, value_delimiter = ',')]
    kind: Vec<String>,
    /// A JSON object whose members are added to every search.
    #[arg(long, default_value = "{}")]
    parameters: String,
}

fn save_engine(engine: &Engine) {
    engine.run_pending_merges(|| {}).unwrap();
    engine.commit_checkpoint(&engine.create_checkpoint().unwrap().unwrap()).unwrap();
}

fn load_catalog(engine: &TestEngine, Options { catalog, updates, .. }: &Options) {
    let uid = Catalog::get_index_uid(0);
    engine.update_settings(&uid, &catalog.build_settings());
    let updates = (1..=*updates).map(|number| catalog.generate_update(0, number));
    for update in catalog.generate_load(0).chain(updates) {
        let payload = catalog.encode_update(&update);
        match update.change {
            Change::Write => engine.write_documents(&uid, WriteMethod::Replace, payload),
            Change::Price => engine.write_documents(&uid, WriteMethod::Update, payload),
            Change::Delete => engine.delete_documents(&uid, payload),
        }
    }
}

/// Returns the engine with the whole index, and the shards.
fn open_engines(options: &Options) -> (TestEngine, LocalShards) {
    let whole_directory = options.data_dir.join("whole");
    let directory = options.data_dir.join(format!("partitions-{}", options.partitions));
    if !directory.exists() {
        let mut loader = TestEngine::open((!whole_directory.exists()).then_some(&whole_directory));
        let shards = LocalShards::create(&directory, EngineOptions::default(), options.partitions);
        loader.clusters.push(Mutex::new(shards.unwrap()));
        load_catalog(&loader, options);
        save_engine(&loader.engine);
        loader.clusters[0].lock().unwrap().engines.iter().for_each(save_engine);
    }
    let mut shards = LocalShards::create_unsharded(&directory, EngineOptions::default()).unwrap();
    for shard in 1..options.partitions {
        shards.engines.push(shards.open_engine(shard).unwrap());
    }
    (TestEngine::open(Some(&whole_directory)), shards)
}

fn parse_request(body: &str) -> ReadRequest {
    match body.starts_with(r#"{"queries""#) {
        true => ReadRequest::MultiSearch(MultiSearchRequest::from_json(body.as_bytes()).unwrap()),
        false => ReadRequest::Search {
            index_uid: Catalog::get_index_uid(0),
            request: SearchRequest::from_json(body.as_bytes()).unwrap(),
        },
    }
}

/// Adds the CPU time of `run` to `micros`.
fn measure_time<T>(micros: &mut f64, run: impl FnOnce() -> T) -> T {
    let read_clock = || -> Duration {
        rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap()
    };
    let (start_time, result) = (read_clock(), run());
    *micros += (read_clock() - start_time).as_secs_f64() * 1e6;
    result
}

fn remove_times(output: &[u8]) -> String {
    let parts = str::from_utf8(output).unwrap().split(r#""processingTimeMs":"#);
    parts.map(|part| part.trim_start_matches(char::is_numeric)).collect()
}

#[derive(Clone, Copy, Default)]
struct Sample {
    count: f64,
    whole_micros: f64,
    shard_micros: f64,
    coordinator_micros: f64,
    round_count: f64,
    call_count: f64,
    reply_bytes: f64,
}

/// Panics if a response of the shards differs from that of `whole`.
fn time_batch(whole: &Version, versions: &[Arc<Version>], bodies: &[&str]) -> Vec<Sample> {
    let mut samples = vec![Sample { count: 1.0, ..Sample::default() }; bodies.len()];
    let mut output = Vec::new();
    let mut reads = Vec::from_iter(bodies.iter().zip(&mut samples).map(|(body, sample)| {
        output.clear();
        measure_time(&mut sample.whole_micros, || {
            parse_request(body).execute(whole, &WorkContext::default(), &mut output).unwrap()
        });
        let request = measure_time(&mut sample.coordinator_micros, || parse_request(body));
        (sample, request, PartialSearch::default(), Vec::new(), remove_times(&output))
    }));
    while !reads.is_empty() {
        let mut calls = Vec::new();
        reads.retain_mut(|(sample, request, search, replies, expected)| {
            let (replies, work) = (std::mem::take(replies), &WorkContext::default());
            output.clear();
            let step = measure_time(&mut sample.coordinator_micros, || {
                merge_partial_searches(search, &versions[0], request, replies, work, &mut output)
            });
            let MergeStep::Calls(next_calls) = step.unwrap() else {
                assert_eq!(remove_times(&output), *expected);
                return false;
            };
            sample.round_count += 1.0;
            calls.push(next_calls);
            true
        });
        for (shard, version) in (0..).zip(versions) {
            for ((sample, _, _, replies, _), calls) in reads.iter_mut().zip(&calls) {
                let Some(call) = calls.iter().find(|call| call.shard == shard) else { continue };
                let reply = measure_time(&mut sample.shard_micros, || {
                    execute_partial_search(version, &call.bytes, &WorkContext::default())
                });
                sample.call_count += 1.0;
                sample.reply_bytes += reply.len() as f64;
                replies.push((shard, reply.into()));
            }
        }
    }
    samples
}

fn main() {
    let options = Options::parse();
    lockstep_index::set_cache_budget(&MemoryBudget::new(6 << 30));
    let (whole, shards) = open_engines(&options);
    let parameters: Value = serde_json::from_str(&options.parameters).unwrap();
    let size = options.catalog.compute_index_size(0);
    let requests = (0..).map(|number| {
        let request = options.catalog.generate_request(options.mix, (0, size), &[0], number);
        let mut body = request.build_body();
        body.as_object_mut().unwrap().extend(parameters.as_object().unwrap().clone());
        (<&str>::from(request.kind), body.to_string())
    });
    let is_selected =
        |kind: &str| options.kind.is_empty() || options.kind.iter().any(|it| it == kind);
    let requests = requests.filter(|(kind, _)| is_selected(kind));
    let requests = Vec::from_iter(requests.take((options.batches + 2) * BATCH_LENGTH));
    let (mut sums, mut ratios) = (BTreeMap::<_, Sample>::new(), Vec::new());
    for (number, batch) in requests.chunks(BATCH_LENGTH).enumerate() {
        let bodies = Vec::from_iter(batch.iter().map(|(_, body)| body.as_str()));
        let samples = time_batch(&whole.get_version(), &shards.list_versions(), &bodies);
        if number < 2 {
            continue;
        }
        let sum_micros = |get: fn(&Sample) -> f64| samples.iter().map(get).sum::<f64>();
        ratios.push(
            sum_micros(|it| it.shard_micros + it.coordinator_micros)
                / sum_micros(|it| it.whole_micros),
        );
        for ((kind, _), sample) in batch.iter().zip(samples) {
            for kind in [*kind, "ALL"] {
                let sum = sums.entry(kind).or_default();
                sum.count += sample.count;
                sum.whole_micros += sample.whole_micros;
                sum.shard_micros += sample.shard_micros;
                sum.coordinator_micros += sample.coordinator_micros;
                sum.round_count += sample.round_count;
                sum.call_count += sample.call_count;
                sum.reply_bytes += sample.reply_bytes;
            }
        }
    }
    println!(
        "kind               count  whole µs shards µs  merge µs     ratio    rounds     calls  reply KB"
    );
    for (kind, sum) in sums.iter().rev() {
        let ratio = (sum.shard_micros + sum.coordinator_micros) / sum.whole_micros;
        let [whole, shards, merge, rounds, calls, bytes] = [
            sum.whole_micros,
            sum.shard_micros,
            sum.coordinator_micros,
            sum.round_count,
            sum.call_count,
            sum.reply_bytes / 1e3,
        ]
        .map(|it| it / sum.count);
        println!(
            "{kind:16}{:8}{whole:10.1}{shards:10.1}{merge:10.1}{ratio:10.2}{rounds:10.3}{calls:10.2}{bytes:10.1}",
            sum.count
        );
    }
    println!("ratio of each batch: {ratios:.2?}");
}
