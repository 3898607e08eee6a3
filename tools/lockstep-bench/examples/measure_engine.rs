//! Times the index engine by itself on the reference workload, without HTTP or replication:
//! `cargo run --release -p lockstep-bench --example measure_engine -- --documents 3000000`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use lockstep_bench::workload::{Catalog, Change, Update};
use lockstep_index::{Engine, EngineOptions};
use lockstep_ingest::payload::PayloadValidator;
use lockstep_types::*;
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    catalog: Catalog,
    /// Tasks of the update stream.
    #[arg(long, default_value_t = 4000)]
    tasks: u64,
    /// Stop after the initial load.
    #[arg(long)]
    load_only: bool,
}

type Task = (IndexOperation, VerifiedPayload);

fn create_payload(bytes: Vec<u8>) -> VerifiedPayload {
    VerifiedPayload { hash: Digest(blake3::hash(&bytes).into()), bytes: Arc::new(bytes) }
}

fn create_task(catalog: &Catalog, update: &Update) -> Task {
    let index_uid = Catalog::get_index_uid(update.index);
    let is_price = update.change == Change::Price;
    let operation = match update.change {
        Change::Delete => IndexOperation::DeleteDocumentsById { index_uid, version: None },
        Change::Write | Change::Price => IndexOperation::WriteDocuments {
            index_uid,
            method: if is_price { WriteMethod::Update } else { WriteMethod::Replace },
            format: DocumentFormat::Json,
            primary_key: None,
            skip_creation: is_price,
            allow_index_creation: false,
            full_feed: None,
            version: None,
        },
    };
    (operation, create_payload(catalog.encode_update(update)))
}

fn create_settings_task(index: u64, patch: serde_json::Value) -> Task {
    let index_uid = Catalog::get_index_uid(index);
    (
        IndexOperation::UpdateSettings { index_uid, allow_index_creation: true },
        create_payload(patch.to_string().into()),
    )
}

fn apply_task(engine: &Engine, (operation, payload): Task) -> Result<()> {
    let version = engine.get_version().context("no version")?;
    let uid = version.position.map_or(0, |position| position.task_uid + 1);
    let task =
        TaskInput { uid, enqueued_at: 0, operation: Some(operation), payload: Some(payload) };
    let result = engine.apply_batch(&BatchInput {
        uid,
        engine_version: ENGINE_VERSION,
        tasks: vec![task],
    })?;
    ensure!(result.outcomes[0].error.is_none(), "task {uid} failed: {:?}", result.outcomes);
    Ok(())
}

fn measure_step<T, E: Into<anyhow::Error>>(
    label: &str,
    step: impl FnOnce() -> Result<T, E>,
) -> Result<T> {
    let get_cpu_time = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime));
    let (start, cpu_start) = (Instant::now(), get_cpu_time()?);
    let value = step().map_err(E::into)?;
    println!(
        "{label:<36} {:>9.1} ms, CPU {:>9.1?}",
        start.elapsed().as_secs_f64() * 1e3,
        get_cpu_time()? - cpu_start
    );
    Ok(value)
}

fn merge_and_print_size(engine: &Engine) -> Result<()> {
    measure_step("merges", || engine.run_pending_merges(|| {}))?;
    let checkpoint =
        measure_step("checkpoint", || engine.create_checkpoint())?.context("no checkpoint")?;
    engine.commit_checkpoint(&checkpoint)?;
    let version = engine.get_version().context("no version")?;
    let stats = Vec::from_iter(version.indexes.values().map(|index| index.get_stats()));
    let json_bytes: u64 = stats.iter().map(|stats| stats.document_bytes).sum();
    let file_bytes: u64 = checkpoint.files.iter().map(|file| file.size_bytes).sum();
    println!(
        "{} MB in {} files, {:.3} x JSON, {} segments in the largest index\n",
        file_bytes / 1_000_000,
        checkpoint.files.len(),
        file_bytes as f64 / json_bytes as f64,
        stats[0].segment_count
    );
    Ok(())
}

fn load_catalog(engine: &Engine, catalog: &Catalog) -> Result<()> {
    for index in 0..catalog.index_count {
        apply_task(engine, create_settings_task(index, catalog.build_settings()))?;
        for update in catalog.generate_load(index) {
            let task = create_task(catalog, &update);
            measure_step("load", || apply_task(engine, task.clone()))?;
        }
    }
    merge_and_print_size(engine)
}

fn measure_update_stream(engine: &Engine, catalog: &Catalog, task_count: u64) -> Result<()> {
    let mut durations = BTreeMap::<String, Vec<Duration>>::new();
    for number in 1..=task_count {
        let update = catalog.generate_update(0, number);
        let task = create_task(catalog, &update);
        let start = Instant::now();
        apply_task(engine, task)?;
        let elapsed = start.elapsed();
        durations.entry(format!("{} {:?}", update.size, update.change)).or_default().push(elapsed);
        engine.run_pending_merges(|| {})?;
        durations
            .entry("merges after a task".to_owned())
            .or_default()
            .push(start.elapsed() - elapsed);
    }
    for (label, mut durations) in durations {
        durations.sort();
        let [p50, p99, max] =
            [50, 99, 100].map(|percent| durations[(durations.len() - 1) * percent / 100]);
        let total: Duration = durations.iter().sum();
        println!(
            "{label:<20} p50 {p50:>9.2?}, p99 {p99:>9.2?}, max {max:>9.2?}, total {total:>9.2?}"
        );
    }
    merge_and_print_size(engine)
}

fn main() -> Result<()> {
    let Arguments { catalog, tasks, load_only } = Arguments::parse();
    let directory = tempfile::tempdir()?;
    let options = EngineOptions { merges_in_background: false, ..EngineOptions::default() };
    let engine = Engine::open(directory.path(), options.clone())?;
    engine.load_committed_state()?;
    load_catalog(&engine, &catalog)?;
    if load_only {
        return Ok(());
    }
    measure_update_stream(&engine, &catalog, tasks)?;

    let create_bulk_task = |number, change, size_bytes| {
        create_task(&catalog, &catalog.generate_bulk_update(0, tasks + number, change, size_bytes))
    };
    let mut small_updates = (tasks + 10..).map(|number| catalog.generate_update(0, number));
    for (label, task) in [
        ("200,000 prices", create_bulk_task(1, Change::Price, 8_400_000)),
        ("300 MB of documents", create_bulk_task(2, Change::Write, 300_000_000)),
        ("price list", create_bulk_task(3, Change::Price, 300_000_000)),
        (
            "new column",
            create_settings_task(0, serde_json::json!({ "sortableAttributes": ["price", "name"] })),
        ),
        ("new stop word", create_settings_task(0, serde_json::json!({ "stopWords": ["for"] }))),
    ] {
        measure_step(&format!("{label}: validate"), || {
            let mut validator = PayloadValidator::new(DocumentFormat::Json);
            (*task.1.bytes)
                .as_ref()
                .chunks(64 << 10)
                .try_for_each(|chunk| validator.push_chunk(chunk))?;
            validator.finish()
        })?;
        measure_step(&format!("{label}: prepare"), || engine.prepare_task(&task.0, &task.1))?;
        for update in small_updates.by_ref().take(20) {
            apply_task(&engine, create_task(&catalog, &update))?;
        }
        measure_step(&format!("{label}: apply"), || apply_task(&engine, task.clone()))?;
        merge_and_print_size(&engine)?;
    }

    measure_step("scrub", || engine.scrub_state())?;
    drop(engine);
    let engine = Engine::open(directory.path(), options)?;
    measure_step("restart", || engine.load_committed_state()).map(drop)
}
