//! Measures the CPU time of read requests on one thread, from request bytes to response bytes.
//!
//! `cargo run --release -p lockstep-search --example time_searches -- --data-dir DIR`

#[path = "../tests/search/harness.rs"]
mod harness;

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hasher};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use clap::Parser;
use harness::TestEngine;
use lockstep_allocator::{CachingAllocator, enable_block_cache};
use lockstep_bench::workload::{
    Catalog, Change, Mix, PRICE_INDEX_UID, Random, Revision, Schema, encode_id,
};
use lockstep_search::*;
use lockstep_types::{
    ApiError, IndexEngine, IndexOperation, MemoryBudget, WorkContext, WriteMethod,
};
use mimalloc::MiMalloc;
use serde_json::{Value, json};

#[global_allocator]
// SAFETY: the process has no other instance.
static ALLOCATOR: CachingAllocator<MiMalloc> = unsafe { CachingAllocator::new(MiMalloc) };

const WORST_CASE_COUNT: u64 = 21;

#[derive(Parser)]
struct Options {
    #[command(flatten)]
    catalog: Catalog,
    #[arg(long, value_enum, default_value = "all")]
    mix: Mix,
    /// Keeps the index here, and reuses one that exists.
    #[arg(long)]
    data_dir: Option<PathBuf>,
    /// Update tasks to apply after loading a new index. The reference workload has 400 a minute.
    #[arg(long, default_value_t = 0)]
    updates: u64,
    /// Changes the price of one in this many documents, and times the version before any merge.
    #[arg(long)]
    price_change_step: Option<usize>,
    /// Replaces this many megabytes of documents in one task, and times the version before any merge.
    #[arg(long)]
    bulk_megabytes: Option<u64>,
    /// Indexes the lines of this file, repeated up to `--documents`, and searches for their words.
    #[arg(long)]
    names: Option<PathBuf>,
    /// Times the search bodies on the lines of these files, in turns. A file's name is their kind.
    #[arg(long)]
    requests: Vec<PathBuf>,
    /// Applies an update task after this many searches, so that caches must follow it.
    #[arg(long)]
    searches_per_update: Option<usize>,
    #[arg(long, default_value_t = 20_000)]
    searches: usize,
    /// Untimed requests before those. The default is a quarter of `--searches`.
    #[arg(long)]
    warmup: Option<usize>,
    /// Times only these kinds of request.
    #[arg(long, value_delimiter = ',')]
    kind: Vec<String>,
    /// Applies none of the catalog's `--price-lists`.
    #[arg(long)]
    stored_prices: bool,
    /// Times worst cases and the other read routes instead of the search mix.
    #[arg(long)]
    worst_cases: bool,
    /// Prints this many of the slowest requests.
    #[arg(long, default_value_t = 0)]
    slowest: usize,
    /// The node's memory budget, of which caches take a quarter. A fifth of it gives the caches of a
    /// catalog five times as large.
    #[arg(long, default_value_t = MemoryBudget::DEFAULT_LIMIT_BYTES >> 20)]
    memory_megabytes: u64,
    /// The capacity of the result cache.
    #[arg(long, default_value_t = 0)]
    result_cache_megabytes: u64,
    /// Times a deletion by each of these filters instead. The data directory keeps its documents.
    #[arg(long)]
    delete: Vec<String>,
}

fn load_catalog(engine: &TestEngine, catalog: &Catalog, update_count: u64) {
    for index in 0..catalog.index_count {
        let uid = Catalog::get_index_uid(index);
        engine.update_settings(&uid, &catalog.build_settings());
        for update in catalog.generate_load(index) {
            engine.write_documents(&uid, WriteMethod::Replace, catalog.encode_update(&update));
        }
        for number in 1..=(update_count as f64 * catalog.compute_index_weight(index)) as u64 {
            apply_update(engine, catalog, index, number);
        }
    }
    for list in 0..catalog.price_list_count {
        if list == 0 {
            engine.update_settings(PRICE_INDEX_UID, &Catalog::build_price_index_settings());
        }
        let rows = catalog.encode_update(&catalog.get_contract(list).generate_feed(0));
        engine.write_documents(PRICE_INDEX_UID, WriteMethod::Replace, rows);
    }
}

fn apply_update(engine: &TestEngine, catalog: &Catalog, index: u64, number: u64) {
    let (uid, update) = (Catalog::get_index_uid(index), catalog.generate_update(index, number));
    let payload = catalog.encode_update(&update);
    match update.change {
        Change::Write => engine.write_documents(&uid, WriteMethod::Replace, payload),
        Change::Price => engine.write_documents(&uid, WriteMethod::Update, payload),
        Change::Delete => engine.delete_documents(&uid, payload),
    }
}

/// Returns the name of the file at `path`, and its requests.
fn read_requests(path: &Path) -> (&str, Vec<Value>) {
    let text = std::fs::read_to_string(path).unwrap();
    let requests = text.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    (path.file_stem().unwrap().to_str().unwrap(), requests)
}

fn load_names(engine: &TestEngine, names: &[&str], document_count: u64) {
    let documents = (0..document_count).zip(names.iter().cycle());
    let payload: Value = documents.map(|(id, name)| json!({"id": id, "name": name})).collect();
    let uid = Catalog::get_index_uid(0);
    engine.update_settings(&uid, &json!({"searchableAttributes": ["name"]}));
    engine.write_documents(&uid, WriteMethod::Replace, payload.to_string());
}

/// One to four consecutive words of a name: whole, cut off, with a letter missing, or as a phrase.
fn generate_name_search(names: &[&str], number: u64) -> (&'static str, Value) {
    let random = &mut Random::from_key(&[number]);
    let words: Vec<_> = random.choose_item(names).split(' ').collect();
    let words = &words[random.sample_below(words.len() as u64) as usize..];
    let text = words[..words.len().min(1 + random.sample_below(4) as usize)].join(" ");
    let (offset, _) = random.choose_item(&Vec::from_iter(format!("{text} ").char_indices()));
    let (head, tail) = text.split_at(offset);
    match random.sample_below(10) {
        0..4 => ("words", json!({"q": text})),
        4..7 => ("prefix", json!({"q": head})),
        7..9 => ("typo", json!({"q": String::from_iter(head.chars().chain(tail.chars().skip(1)))})),
        _ => ("phrase", json!({"q": format!("\"{text}\"")})),
    }
}

fn change_prices(engine: &TestEngine, catalog: &Catalog, step: usize) {
    let patches = (0..catalog.compute_index_size(0)).step_by(step).map(|id| {
        let (cents, stock) = catalog.generate_price(0, id, u64::MAX);
        json!({"id": encode_id(id), "price": cents as f64 / 100.0, "stock": stock})
    });
    engine.write_documents(
        &Catalog::get_index_uid(0),
        WriteMethod::Update,
        patches.collect::<Value>().to_string(),
    );
}

fn generate_worst_case(catalog: &Catalog, size: u64, number: u64) -> (&'static str, Value) {
    let mut random = Random::from_key(&[number]);
    let mut sample_part =
        || catalog.generate_part(0, random.sample_below(size), Revision::default());
    let part = sample_part();
    let (name, price) = (&part.name, part.price_cents / 100);
    match number % WORST_CASE_COUNT {
        0 => ("one-letter", json!({"q": name[..1]})),
        1 => ("many-words", json!({"q": part.description})),
        2 => ("deep-page", json!({"q": name, "page": 50})),
        3 => ("array-facet", json!({"q": name, "facets": ["vehicles"]})),
        4 => ("price-facet", json!({"q": name, "facets": ["price"]})),
        5 => ("browse-facets", json!({"facets": ["brand", "category"]})),
        6 => (
            "filter-facets",
            json!({"filter": format!("category = '{}'", part.category), "facets": ["brand", "category"]}),
        ),
        7 => {
            let vehicles: Vec<_> = (0..1000)
                .map(|_| sample_part().iterate_vehicles().next().unwrap().get_id())
                .collect();
            ("in-1000", json!({"q": name, "filter": format!("vehicles IN {vehicles:?}")}))
        }
        8 => (
            "text-range",
            json!({"q": name, "filter": format!("stock > 0 AND price {price} TO {}", price * 4)}),
        ),
        9 => ("text-sort", json!({"q": name, "sort": ["price:desc"]})),
        10 => (
            "format-all",
            json!({"q": name, "attributesToHighlight": ["*"], "attributesToCrop": ["description"]}),
        ),
        11 => ("fetch-deep", json!({"offset": part.id})),
        12 => (
            "fetch-sorted",
            json!({"filter": format!("brand = '{}'", part.brand), "sort": ["price:asc"]}),
        ),
        13 => (
            "facet-search",
            json!({"facetName": "brand", "facetQuery": part.brand[..1 + part.id as usize % 4]}),
        ),
        14 => (
            "facet-search-q",
            json!({"facetName": "brand", "facetQuery": part.brand[..2], "q": name}),
        ),
        15 => ("distinct", json!({"q": name, "distinct": "brand"})),
        16 => ("distinct-pages", json!({"q": name, "distinct": "price", "page": 1 + number % 3})),
        17 => ("distinct-facets", json!({"q": name, "distinct": "price", "facets": ["brand"]})),
        18 => ("threshold", json!({"q": name, "rankingScoreThreshold": 0.5})),
        19 if catalog.schema != Schema::Reference => {
            let (make, year) = (part.fits[0].get_names().0, part.fits[0].year_from);
            let (condition, facet) = match part.id % 2 {
                0 => (String::new(), "fits.make"),
                _ => (format!("make = {make} AND "), "fits.model"),
            };
            let filter = format!("fits.{{{condition}yearFrom <= {year} AND yearTo >= {year}}}");
            ("selector", json!({"filter": filter, "facets": [facet], "limit": 0}))
        }
        19 => (
            "range-facets",
            json!({"filter": format!("price {price} TO {}", price * 2), "facets": ["brand"]}),
        ),
        _ => {
            let queries = (0..catalog.index_count)
                .map(|index| json!({"indexUid": Catalog::get_index_uid(index), "q": name}));
            ("federation", json!({"queries": queries.collect::<Value>(), "federation": {}}))
        }
    }
}

fn parse_request(uid: &str, kind: &str, body: &[u8]) -> Result<ReadRequest, ApiError> {
    let index_uid = uid.to_owned();
    Ok(match kind {
        _ if body.starts_with(br#"{"queries""#) => {
            ReadRequest::MultiSearch(MultiSearchRequest::from_json(body)?)
        }
        "fetch-deep" | "fetch-sorted" => {
            ReadRequest::Fetch { index_uid, request: FetchRequest::from_json(body)? }
        }
        "facet-search" | "facet-search-q" => {
            ReadRequest::FacetSearch { index_uid, request: FacetSearchRequest::from_json(body)? }
        }
        _ => ReadRequest::Search { index_uid, request: SearchRequest::from_json(body)? },
    })
}

/// Samples an index in proportion to its size. A tenant token's filter becomes the request's.
fn generate_mix_request(
    options: &Options,
    sizes: &[u64],
    number: u64,
) -> (u64, &'static str, Value) {
    let mut remainder = Random::from_key(&[number]).sample_below(sizes.iter().sum());
    let mut index = 0;
    while remainder >= sizes[index] {
        remainder -= sizes[index];
        index += 1;
    }
    let indexes = Vec::from_iter(0..sizes.len() as u64);
    let request = options.catalog.generate_request(
        options.mix,
        (index as u64, sizes[index]),
        &indexes,
        number,
    );
    let mut body = request.build_body();
    if let Some(channel) = request.get_hidden_channel() {
        for query in body["queries"].as_array_mut().unwrap() {
            query["filter"] = format!("channel != {channel}").into();
        }
    }
    if options.catalog.price_list_count > 0 && index == 0 && !options.stored_prices {
        let list = Random::from_key(&[number, 1]).sample_zipf(options.catalog.price_list_count);
        match body.get_mut("queries").and_then(Value::as_array_mut) {
            Some(queries) => queries.iter_mut().for_each(|it| it["priceLists"] = json!([list])),
            None => body["priceLists"] = json!([list]),
        }
    }
    (index as u64, request.kind.into(), body)
}

fn time_deletions(engine: &TestEngine, uid: &str, filters: &[String]) {
    let count_documents = || engine.get_version().get_index(uid).unwrap().document_count();
    for filter in filters {
        let (previous_count, start_time) = (count_documents(), Instant::now());
        engine.apply_task(
            IndexOperation::DeleteDocumentsByFilter { index_uid: uid.into(), version: None },
            json!(filter).to_string(),
        );
        println!(
            "{:10.1?} {:8} documents: {filter}",
            start_time.elapsed(),
            previous_count - count_documents()
        );
    }
}

fn get_thread_cpu_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap()
}

fn main() {
    enable_block_cache();
    let options = Options::parse();
    lockstep_index::set_cache_budget(&MemoryBudget::new(options.memory_megabytes << 20));
    let catalog = &options.catalog;
    let engine = TestEngine::open(options.data_dir.as_deref());
    let name_text = options.names.as_ref().map(|path| std::fs::read_to_string(path).unwrap());
    let names: Vec<_> = name_text.iter().flat_map(|text| text.lines()).collect();
    if engine.get_version().position.is_none() {
        match names[..] {
            [] => load_catalog(&engine, catalog, options.updates),
            _ => load_names(&engine, &names, catalog.document_count),
        }
        engine.engine.run_pending_merges(|| {}).unwrap();
        let checkpoint = engine.engine.create_checkpoint().unwrap().unwrap();
        engine.engine.commit_checkpoint(&checkpoint).unwrap();
    }
    if let Some(megabytes) = options.bulk_megabytes {
        let update = catalog.generate_bulk_update(0, 1 << 32, Change::Write, megabytes * 1_000_000);
        let payload = catalog.encode_update(&update);
        engine.write_documents(&Catalog::get_index_uid(0), WriteMethod::Replace, payload);
    }
    if let Some(step) = options.price_change_step {
        change_prices(&engine, catalog, step);
    }
    let (mut version, uid, size) =
        (engine.get_version(), Catalog::get_index_uid(0), catalog.compute_index_size(0));
    let index = version.get_index(&uid).unwrap();
    let sizes: Vec<_> = index
        .segments()
        .iter()
        .map(|segment| (segment.live_count(), segment.document_count()))
        .collect();
    println!(
        "{} bytes per document; segments (live, all): {sizes:?}",
        index.get_stats().index_bytes / size
    );

    if !options.delete.is_empty() {
        return time_deletions(&engine, &uid, &options.delete);
    }

    let index_sizes =
        Vec::from_iter((0..catalog.index_count).map(|index| catalog.compute_index_size(index)));
    let files = Vec::from_iter(options.requests.iter().map(|path| read_requests(path)));
    let generate_request = |number: u64| {
        let (kind, body) = if !files.is_empty() {
            let (kind, bodies) = &files[number as usize % files.len()];
            (*kind, bodies[number as usize / files.len() % bodies.len()].clone())
        } else if options.worst_cases {
            generate_worst_case(catalog, size, number)
        } else if !names.is_empty() {
            generate_name_search(&names, number)
        } else {
            return generate_mix_request(&options, &index_sizes, number);
        };
        (0, kind, body)
    };
    // Other requests of the same distribution warm the memory map first.
    let warmup_count = options.warmup.unwrap_or(options.searches / 4);
    let is_selected = |kind: &str| {
        options.kind.is_empty() || options.kind.iter().any(|expected| expected == kind)
    };
    let skips_case: Vec<_> = (0..WORST_CASE_COUNT)
        .map(|number| options.worst_cases && !is_selected(generate_request(number).1))
        .collect();
    let requests: Vec<_> = (0..)
        .filter(|number| !skips_case[(number % WORST_CASE_COUNT) as usize])
        .map(generate_request)
        .filter(|(_, kind, _)| is_selected(kind))
        .take(warmup_count + options.searches)
        .map(|(index, kind, body)| (Catalog::get_index_uid(index), kind, body.to_string()))
        .collect();
    let cache_bytes = Some(options.result_cache_megabytes << 20);
    let cache = ResultCache::new(&MemoryBudget::default(), cache_bytes);
    let (mut output, mut response_hasher) = (Vec::new(), DefaultHasher::new());
    let mut samples: Vec<_> = (requests.iter().enumerate())
        .map(|(position, (uid, kind, body))| {
            if options.searches_per_update.is_some_and(|interval| position % interval == 0) {
                apply_update(&engine, catalog, 0, options.updates + 1 + position as u64);
                engine.engine.run_pending_merges(|| {}).unwrap();
                version = engine.get_version();
            }
            output.clear();
            let start_time = get_thread_cpu_time();
            let request = parse_request(uid, kind, body.as_bytes()).unwrap();
            cache.execute_read(&request, &version, &WorkContext::default(), &mut output).unwrap();
            drop(request);
            let duration = get_thread_cpu_time() - start_time;
            for piece in str::from_utf8(&output).unwrap().split(r#""processingTimeMs":"#) {
                response_hasher.write(piece.trim_start_matches(char::is_numeric).as_bytes());
            }
            (duration, *kind, body)
        })
        .collect();
    let samples = &mut samples[warmup_count..];
    samples.sort();

    let mut micros_by_kind: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for (duration, kind, _) in samples.iter() {
        for kind in [kind, "ALL"] {
            micros_by_kind.entry(kind).or_default().push(duration.as_secs_f64() * 1e6);
        }
    }
    println!("{:16}{:>8}{:>10}{:>10}{:>10}{:>10}", "µs", "count", "mean", "p50", "p99", "max");
    for (kind, micros) in micros_by_kind.iter().rev() {
        let count = micros.len();
        let mean = micros.iter().sum::<f64>() / count as f64;
        let [median, p99, maximum] =
            [50, 99, 100].map(|percent| micros[(count - 1) * percent / 100]);
        println!("{kind:16}{count:8}{mean:10.1}{median:10.1}{p99:10.1}{maximum:10.1}");
    }
    println!("{} result cache hits in {} requests", cache.get_hit_count(), requests.len());
    println!("response checksum: {:016x}", response_hasher.finish());
    for (duration, _, body) in samples.iter().rev().take(options.slowest) {
        println!("{duration:10.1?} {body:.600}");
    }
}
