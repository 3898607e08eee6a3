//! Times each kind of bulk write on the index engine by itself, over every document of one index:
//! `cargo run --release -p lockstep-bench --example measure_feeds -- --indexes 1 --documents 600000`.

use std::alloc::{GlobalAlloc, Layout};
use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::{Parser, ValueEnum};
use lockstep_bench::workload::{Catalog, Revision, encode_id};
use lockstep_index::{Engine, EngineOptions};
use lockstep_ingest::payload::PayloadValidator;
use lockstep_types::*;
use mimalloc::MiMalloc;
use rayon::prelude::*;
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

/// Counting smaller allocations would change the timings.
const MIN_COUNTED_BYTES: usize = 1024;

static HEAP_BYTES: AtomicUsize = AtomicUsize::new(0);
static PEAK_HEAP_BYTES: AtomicUsize = AtomicUsize::new(0);

struct CountingAllocator;

fn count_reallocation(old_bytes: usize, new_bytes: usize) {
    if new_bytes >= MIN_COUNTED_BYTES {
        PEAK_HEAP_BYTES.fetch_max(HEAP_BYTES.fetch_add(new_bytes, Relaxed) + new_bytes, Relaxed);
    }
    if old_bytes >= MIN_COUNTED_BYTES {
        HEAP_BYTES.fetch_sub(old_bytes, Relaxed);
    }
}

// SAFETY: each method passes its arguments to the same method of mimalloc.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count_reallocation(0, layout.size());
        unsafe { MiMalloc.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        count_reallocation(0, layout.size());
        unsafe { MiMalloc.alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        count_reallocation(layout.size(), new_size);
        unsafe { MiMalloc.realloc(pointer, layout, new_size) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        count_reallocation(layout.size(), 0);
        unsafe { MiMalloc.dealloc(pointer, layout) }
    }
}

/// The CPU time, the elapsed time and the additional peak heap of one step.
struct Cost(Duration, Duration, usize);

impl fmt::Display for Cost {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self(cpu_time, elapsed, heap_bytes) = self;
        write!(formatter, "{cpu_time:>8.2?} in {elapsed:>8.2?}, {:>4} MiB", heap_bytes >> 20)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Step {
    /// New documents.
    Load,
    Prices,
    CsvPrices,
    /// Whole documents in which only the price and stock have changed.
    WholeDocuments,
    /// The stored documents again, with `deleteMissing`.
    UnchangedFeed,
    NewText,
    /// Every second document, by id.
    Deletion,
}

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    catalog: Catalog,
    /// The steps after the initial load. `unchanged-feed` must follow a step with whole documents.
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "prices,csv-prices,whole-documents,unchanged-feed,new-text,deletion"
    )]
    steps: Vec<Step>,
    /// Set `versionAttribute`, and give each step a newer version.
    #[arg(long)]
    versioned: bool,
    /// Limits each step after the load to this many rows.
    #[arg(long, default_value_t = u64::MAX)]
    rows: u64,
    /// Also write each payload here, to send it to a server.
    #[arg(long)]
    output_directory: Option<PathBuf>,
}

fn encode_rows(
    catalog: &Catalog,
    step: Step,
    ids: std::ops::Range<u64>,
    revision: Revision,
) -> Vec<u8> {
    let write_row = |mut output: Vec<u8>, id| {
        match step {
            Step::Prices | Step::CsvPrices => {
                let (price_cents, stock) = catalog.generate_price(0, id, revision.price);
                let (id, price) =
                    (encode_id(id), format!("{}.{:02}", price_cents / 100, price_cents % 100));
                output.extend(match step {
                    Step::Prices => {
                        format!(r#"{{"id":{id},"price":{price},"stock":{stock}}}"#).into_bytes()
                    }
                    _ => format!("{id},{price},{stock}").into_bytes(),
                });
            }
            Step::Deletion => output.extend(format!("{},", encode_id(id * 2)).bytes()),
            _ => catalog.generate_part(0, id, revision).write_json(catalog.schema, &mut output),
        }
        output.push(b'\n');
        output
    };
    let rows = ids.into_par_iter().fold(Vec::new, write_row).collect::<Vec<_>>().concat();
    match step {
        Step::CsvPrices => [b"id:number,price:number,stock:number\n", &rows[..]].concat(),
        Step::Deletion => [b"[", &rows[..rows.len() - 2], b"]"].concat(),
        _ => rows,
    }
}

fn create_operation(step: Step, version: Option<String>, is_complete: bool) -> IndexOperation {
    let index_uid = Catalog::get_index_uid(0);
    if step == Step::Deletion {
        return IndexOperation::DeleteDocumentsById { index_uid, version };
    }
    let is_update = matches!(step, Step::Prices | Step::CsvPrices);
    IndexOperation::WriteDocuments {
        index_uid,
        method: if is_update { WriteMethod::Update } else { WriteMethod::Replace },
        format: if step == Step::CsvPrices {
            DocumentFormat::Csv { delimiter: None }
        } else {
            DocumentFormat::Ndjson
        },
        primary_key: None,
        skip_creation: false,
        allow_index_creation: false,
        full_feed: (step == Step::UnchangedFeed && is_complete)
            .then_some(FullFeed { filter: None, max_deleted_millionths: 0 }),
        version,
    }
}

fn measure_cost(work: impl FnOnce() -> Result<()>) -> Result<Cost> {
    let get_cpu_time = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime));
    let (cpu_time, start, heap_bytes) = (get_cpu_time()?, Instant::now(), HEAP_BYTES.load(Relaxed));
    PEAK_HEAP_BYTES.store(heap_bytes, Relaxed);
    work()?;
    Ok(Cost(
        get_cpu_time()? - cpu_time,
        start.elapsed(),
        PEAK_HEAP_BYTES.load(Relaxed) - heap_bytes,
    ))
}

fn run_task(engine: &Engine, label: &str, operation: IndexOperation, bytes: Vec<u8>) -> Result<()> {
    let validation = measure_cost(|| {
        let IndexOperation::WriteDocuments { format, .. } = operation else { return Ok(()) };
        let mut validator = PayloadValidator::new(format);
        bytes.chunks(64 << 10).try_for_each(|chunk| validator.push_chunk(chunk))?;
        Ok(validator.finish().map(drop)?)
    })?;
    let megabytes = bytes.len() / 1_000_000;
    let payload =
        VerifiedPayload { hash: Digest(blake3::hash(&bytes).into()), bytes: Arc::new(bytes) };
    let preparation = measure_cost(|| Ok(engine.prepare_task(&operation, &payload)?))?;
    let position = engine.get_version().context("no version")?.position;
    let uid = position.map_or(0, |position| position.task_uid + 1);
    let task =
        TaskInput { uid, enqueued_at: 0, operation: Some(operation), payload: Some(payload) };
    let batch = BatchInput { uid, engine_version: ENGINE_VERSION, tasks: vec![task] };
    let application = measure_cost(|| {
        let outcomes = engine.apply_batch(&batch)?.outcomes;
        ensure!(outcomes[0].error.is_none(), "{label} failed: {outcomes:?}");
        Ok(())
    })?;
    let merges = measure_cost(|| Ok(engine.run_pending_merges(|| {})?))?;
    println!(
        "{label:<15} {megabytes:>4} MB  CPU: validate {:>8.2?}; prepare {preparation}; apply \
         {:>8.2?}; merge {merges}",
        validation.0, application.0
    );
    Ok(())
}

fn main() -> Result<()> {
    let Arguments { catalog, steps, versioned, rows, output_directory } = Arguments::parse();
    let directory = tempfile::tempdir()?;
    let options = EngineOptions { merges_in_background: false, ..EngineOptions::default() };
    let engine = Engine::open(directory.path(), options)?;
    engine.load_committed_state()?;
    let save_payload = |name: &str, bytes: &[u8]| {
        output_directory
            .iter()
            .try_for_each(|directory| std::fs::write(directory.join(name), bytes))
    };
    let mut settings = catalog.build_settings();
    if versioned {
        settings["versionAttribute"] = "version".into();
    }
    save_payload("Settings", settings.to_string().as_bytes())?;
    let operation = IndexOperation::UpdateSettings {
        index_uid: Catalog::get_index_uid(0),
        allow_index_creation: true,
    };
    run_task(&engine, "Settings", operation, settings.to_string().into())?;

    let (size, mut revision) = (catalog.compute_index_size(0), Revision { text: 0, price: 0 });
    let load_length = 300_000_000 / catalog.get_document_bytes();
    let loads = (0..size)
        .step_by(load_length as usize)
        .map(|start| (Step::Load, start..size.min(start + load_length)));
    let changes = steps
        .into_iter()
        .map(|step| (step, 0..rows.min(if step == Step::Deletion { size / 2 } else { size })));
    for (number, (step, ids)) in loads.chain(changes).enumerate() {
        revision.price += u64::from(!matches!(step, Step::Load | Step::UnchangedFeed));
        revision.text += u64::from(step == Step::NewText);
        let operation =
            create_operation(step, versioned.then(|| number.to_string()), ids.end == size);
        let (label, bytes) = (format!("{step:?}"), encode_rows(&catalog, step, ids, revision));
        save_payload(&label, &bytes)?;
        run_task(&engine, &label, operation, bytes)?;
    }
    Ok(())
}
