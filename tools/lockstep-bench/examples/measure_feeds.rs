//! Times each kind of bulk write on the index engine by itself, over every document of one index:
//! `cargo run --release -p lockstep-bench --example measure_feeds -- --indexes 1 --documents 600000`.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::{Parser, ValueEnum};
use lockstep_bench::workload::{Catalog, Revision, encode_id};
use lockstep_index::{Engine, EngineOptions, PayloadValidator};
use lockstep_types::*;
use rayon::prelude::*;
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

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

fn measure_cpu_time(work: impl FnOnce() -> Result<()>) -> Result<Duration> {
    let get_cpu_time = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime));
    let start = get_cpu_time()?;
    work()?;
    Ok(get_cpu_time()? - start)
}

fn run_task(engine: &Engine, label: &str, operation: IndexOperation, bytes: Vec<u8>) -> Result<()> {
    let validation = measure_cpu_time(|| {
        let IndexOperation::WriteDocuments { format, .. } = operation else { return Ok(()) };
        let mut validator = PayloadValidator::new(format);
        bytes.chunks(64 << 10).try_for_each(|chunk| validator.push_chunk(chunk))?;
        Ok(validator.finish().map(drop)?)
    })?;
    let megabytes = bytes.len() / 1_000_000;
    let payload =
        VerifiedPayload { hash: Digest(blake3::hash(&bytes).into()), bytes: Arc::new(bytes) };
    let start = Instant::now();
    let preparation = measure_cpu_time(|| Ok(engine.prepare_task(&operation, &payload)?))?;
    let elapsed = start.elapsed();
    let position = engine.get_version().context("no version")?.position;
    let uid = position.map_or(0, |position| position.task_uid + 1);
    let task =
        TaskInput { uid, enqueued_at: 0, operation: Some(operation), payload: Some(payload) };
    let batch = BatchInput { uid, engine_version: ENGINE_VERSION, tasks: vec![task] };
    let application = measure_cpu_time(|| {
        let outcomes = engine.apply_batch(&batch)?.outcomes;
        ensure!(outcomes[0].error.is_none(), "{label} failed: {outcomes:?}");
        Ok(())
    })?;
    let merges = measure_cpu_time(|| Ok(engine.run_pending_merges(|| {})?))?;
    println!(
        "{label:<15} {megabytes:>4} MB  CPU: validate {validation:>8.2?}, prepare {preparation:>8.2?} \
         (elapsed {elapsed:>8.2?}), apply {application:>8.2?}, merge {merges:>8.2?}"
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
