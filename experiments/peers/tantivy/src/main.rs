//! Times tantivy on one thread, for a comparison with the example `time_searches`.
//!
//! `time-tantivy load DIR` indexes the output of `lockstep-bench generate` into one segment, and
//! writes one file of search bodies for each kind. `time-tantivy search DIR` times those bodies,
//! which `time_searches --requests` also reads.

use std::io::BufRead;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use serde_json::{Value, json};
use tantivy::aggregation::AggregationCollector;
use tantivy::collector::TopDocs;
use tantivy::indexer::NoMergePolicy;
use tantivy::query::{BooleanQuery, Query, TermQuery};
use tantivy::schema::{
    FAST, INDEXED, IndexRecordOption, STORED, STRING, Schema, TextFieldIndexing, TextOptions,
    Value as _,
};
use tantivy::{Index, Searcher, TantivyDocument, Term};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const KINDS: [&str; 4] = ["words", "vehicle", "facets", "part-number"];
const TEXT_ATTRIBUTES: [&str; 6] =
    ["partNumber", "crossReferences", "name", "brand", "category", "description"];
/// One in this many documents is the source of a search of each kind.
const SAMPLE_INTERVAL: usize = 2400;
const HIT_LIMIT: usize = 20;

fn list_values(value: &Value) -> &[Value] {
    value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice)
}

/// Returns searches that match `part`, in the order of `KINDS`. The text is the name, or the category
/// with the brand or with the first word of the description.
fn generate_searches(part: &Value, number: usize) -> [Value; 4] {
    let get_text = |name| part[name].as_str().unwrap_or_default();
    let first_word = get_text("description").split(' ').next().unwrap_or_default();
    let words = match number % 3 {
        0 => get_text("name").to_owned(),
        1 => format!("{} {}", get_text("brand"), get_text("category")),
        _ => format!("{} {first_word}", get_text("category")),
    };
    [
        json!({"q": words}),
        json!({"q": part["category"], "filter": format!("vehicles = {}", part["vehicles"][0])}),
        json!({"q": words, "facets": ["brand", "category"]}),
        json!({"q": part["partNumber"]}),
    ]
}

fn load_index(directory: &Path) -> Result<()> {
    let mut schema = Schema::builder();
    let indexing = TextFieldIndexing::default().set_index_option(IndexRecordOption::WithFreqs);
    let text = schema.add_text_field("text", TextOptions::default().set_indexing_options(indexing));
    let codes = schema.add_text_field("codes", STRING);
    let vehicles = schema.add_u64_field("vehicles", INDEXED);
    let facets = ["brand", "category"].map(|name| (name, schema.add_text_field(name, FAST)));
    let source = schema.add_text_field("source", STORED);
    std::fs::create_dir_all(directory)?;
    let index = Index::create_in_dir(directory, schema.build())?;
    let mut writer = index.writer(2 << 30)?;
    writer.set_merge_policy(Box::new(NoMergePolicy));
    let mut request_files: [String; 4] = Default::default();
    for (number, line) in std::io::stdin().lock().lines().enumerate() {
        let line = line?;
        let part: Value = serde_json::from_str(&line)?;
        let list_strings = |name: &str| list_values(&part[name]).iter().filter_map(Value::as_str);
        let mut document = TantivyDocument::new();
        let fields = (TEXT_ATTRIBUTES.iter().map(|&name| (name, text)))
            .chain([("partNumber", codes), ("crossReferences", codes)])
            .chain(facets);
        for (name, field) in fields {
            list_strings(name).for_each(|value| document.add_text(field, value));
        }
        for vehicle in list_values(&part["vehicles"]).iter().filter_map(Value::as_u64) {
            document.add_u64(vehicles, vehicle);
        }
        document.add_text(source, &line);
        writer.add_document(document)?;
        if number % SAMPLE_INTERVAL == 0 {
            let bodies = generate_searches(&part, number / SAMPLE_INTERVAL);
            for (file, body) in request_files.iter_mut().zip(bodies) {
                *file += &format!("{body}\n");
            }
        }
    }
    writer.commit()?;
    writer.merge(&index.searchable_segment_ids()?).wait()?;
    for (kind, file) in KINDS.iter().zip(request_files) {
        std::fs::write(directory.join(format!("{kind}.ndjson")), file)?;
    }
    Ok(writer.wait_merging_threads()?)
}

/// Requires every word, appends the hits and facets to `output`, and returns the hit count.
fn execute_search(
    searcher: &Searcher,
    kind: &str,
    body: &Value,
    output: &mut Vec<u8>,
) -> Result<usize> {
    let get_field = |name| searcher.schema().get_field(name);
    let query_text = body["q"].as_str().context("q is not a string")?;
    let mut terms = Vec::new();
    if kind == "part-number" {
        terms.push(Term::from_field_text(get_field("codes")?, query_text));
    } else {
        let field = get_field("text")?;
        let mut tokenizer = searcher.index().tokenizer_for_field(field)?;
        let mut tokens = tokenizer.token_stream(query_text);
        tokens.process(&mut |token| terms.push(Term::from_field_text(field, &token.text)));
    }
    if let Some(vehicle) = body["filter"].as_str().and_then(|it| it.strip_prefix("vehicles = ")) {
        terms.push(Term::from_field_u64(get_field("vehicles")?, vehicle.parse()?));
    }
    let build_query = |term| Box::new(TermQuery::new(term, IndexRecordOption::WithFreqs)) as _;
    let clauses: Vec<Box<dyn Query>> = terms.into_iter().map(build_query).collect();
    let query = BooleanQuery::intersection(clauses);
    let top_hits = TopDocs::with_limit(HIT_LIMIT).order_by_score();
    let hits = if kind == "facets" {
        let build_facet = |name| json!({"terms": {"field": name, "size": 100}});
        let request = json!({"brand": build_facet("brand"), "category": build_facet("category")});
        let collector =
            AggregationCollector::from_aggs(serde_json::from_value(request)?, Default::default());
        let (hits, facets) = searcher.search(&query, &(top_hits, collector))?;
        serde_json::to_writer(&mut *output, &facets)?;
        hits
    } else {
        searcher.search(&query, &top_hits)?
    };
    for (_, address) in &hits {
        let document: TantivyDocument = searcher.doc(*address)?;
        let source = document.get_first(get_field("source")?).and_then(|it| it.as_str());
        output.extend(source.context("a hit has no source")?.as_bytes());
    }
    Ok(hits.len())
}

fn get_thread_cpu_time() -> Result<Duration> {
    Ok(rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into()?)
}

/// The first fifth of each file is the warm-up, as in `time_searches`.
fn time_searches(directory: &Path) -> Result<()> {
    let searcher = Index::open_in_dir(directory)?.reader()?.searcher();
    let mut output = Vec::new();
    for kind in KINDS {
        let file = std::fs::read_to_string(directory.join(format!("{kind}.ndjson")))?;
        let mut samples = Vec::new();
        for line in file.lines() {
            output.clear();
            let start_time = get_thread_cpu_time()?;
            let body = serde_json::from_str(line)?;
            let hit_count = execute_search(&searcher, kind, &body, &mut output)?;
            samples.push((get_thread_cpu_time()? - start_time, hit_count));
        }
        let samples = &samples[samples.len() / 5..];
        let duration = samples.iter().map(|it| it.0).sum::<Duration>() / samples.len() as u32;
        let hit_count = samples.iter().map(|it| it.1).sum::<usize>() as f64 / samples.len() as f64;
        println!("{kind}: {:.1} µs, {hit_count:.1} hits", duration.as_secs_f64() * 1e6);
    }
    Ok(())
}

fn main() -> Result<()> {
    match &Vec::from_iter(std::env::args().skip(1))[..] {
        [command, directory] if command == "load" => load_index(directory.as_ref()),
        [command, directory] if command == "search" => time_searches(directory.as_ref()),
        _ => bail!("usage: time-tantivy load|search DIR"),
    }
}
