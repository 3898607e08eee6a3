//! Measures the size and build time of columns, and the cost of overlay updates, on one thread.

use std::time::{Duration, Instant};

use lockstep_bench::workload::{Catalog, Random, Revision};
use lockstep_index::columns::{ColumnOverlay, ColumnsBuilder, OverlayPatch};
use lockstep_index::{Flattener, Settings};

#[global_allocator]
static ALLOCATOR: lockstep_runtime::CachingAllocator = lockstep_runtime::CachingAllocator;

const CATALOG: Catalog = Catalog::new(1, 4_000_000, 1);

/// Times `count` changes of price and stock, flattening included.
fn time_update(
    overlay: &mut ColumnOverlay,
    settings: &Settings,
    revision: u64,
    count: usize,
) -> Duration {
    let mut random = Random::from_key(&[revision]);
    let mut ordinals: Vec<_> =
        (0..count).map(|_| random.sample_below(CATALOG.document_count)).collect();
    ordinals.sort_unstable();
    ordinals.dedup();
    let generate_patch = |&ordinal| {
        let (cents, stock) = CATALOG.generate_price(0, ordinal, revision);
        format!(r#"{{"price":{},"stock":{stock}}}"#, cents as f64 / 100.0)
    };
    let documents: Vec<_> = ordinals.iter().map(generate_patch).collect();

    let start_time = Instant::now();
    let (mut patch, mut flattener) = (OverlayPatch::new(settings), Flattener::new());
    for (&ordinal, document) in ordinals.iter().zip(&documents) {
        patch.add_document(ordinal as u32, &flattener.flatten(document));
    }
    let directory = tempfile::tempdir().unwrap();
    let files = lockstep_index::FileStore::open_system(directory.path()).unwrap();
    overlay.apply(patch, &files);
    start_time.elapsed()
}

fn main() {
    let settings: Settings = serde_json::from_value(CATALOG.build_settings()).unwrap();
    let (mut builder, mut flattener) = (ColumnsBuilder::new(&settings), Flattener::new());
    let (mut json, mut add_time) = (Vec::new(), Duration::ZERO);
    for id in 0..CATALOG.document_count {
        json.clear();
        CATALOG.generate_part(0, id, Revision::default()).write_json(CATALOG.schema, &mut json);
        let document = flattener.flatten(str::from_utf8(&json).unwrap());
        let start_time = Instant::now();
        builder.add_document(&document);
        add_time += start_time.elapsed();
    }
    let start_time = Instant::now();
    let size = builder.finish().len() as f64 / CATALOG.document_count as f64;
    println!(
        "{size:.1} bytes per document; add {add_time:.1?}, encode {:.1?}",
        start_time.elapsed()
    );

    let mut overlay = ColumnOverlay::default();
    let mut times: Vec<_> =
        (1..=10_000).map(|revision| time_update(&mut overlay, &settings, revision, 50)).collect();
    times.sort();
    let [p50, p99, p999, max] =
        [500, 990, 999, 1000].map(|permille| times[(times.len() - 1) * permille / 1000]);
    let mean = times.iter().sum::<Duration>() / times.len() as u32;
    println!(
        "50 changes: mean {mean:.1?}, p50 {p50:.1?}, p99 {p99:.1?}, p99.9 {p999:.1?}, max {max:.1?}"
    );
    let times = [ColumnOverlay::default(), overlay]
        .map(|mut overlay| time_update(&mut overlay, &settings, 0, 200_000));
    println!("200,000 changes on an empty and on that overlay: {times:.1?}");
}
