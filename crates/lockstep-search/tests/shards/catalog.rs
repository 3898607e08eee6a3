//! Small catalogs in which many counts are near the thresholds of a plan.

use lockstep_bench::workload::Random;
use lockstep_types::{Placement, WriteMethod};
use serde_json::{Value, json};

use crate::cluster::{Cluster, create_placement};

pub const INDEX_UIDS: [&str; 3] = ["a", "b", "c"];
/// From the most frequent. Several are one or two typos apart.
pub const WORDS: [&str; 32] = [
    "brake",
    "filter",
    "front",
    "pad",
    "oil",
    "disc",
    "rear",
    "kit",
    "sensor",
    "pads",
    "in",
    "hose",
    "brakes",
    "filler",
    "10mm",
    "bearing",
    "the",
    "2",
    "alternator",
    "wheel",
    "fitler",
    "a",
    "gasket",
    "bearings",
    "1.5",
    "alternater",
    "h11",
    "sensro",
    "spark plug",
    "kühler",
    "altrenatro",
    "sparkplug",
];
pub const BRANDS: [&str; 8] =
    ["Bosch", "Denso", "bosch", "Mann", "BOSCH", "Škoda", "Brembo", "Boschert"];
/// Some are also words of titles, and a partition often lacks the last ones.
pub const MAKES: [&str; 4] = ["Honda", "Ford", "FORD", "Rear"];
pub const MODELS: [&str; 7] = ["Civic", "Spark", "F-150", "Kit", "Ford", "2012", "Grand Prix"];
pub const FILTERABLE: [&str; 14] = [
    "brand",
    "category",
    "price",
    "tags",
    "family",
    "groups",
    "shop",
    "date",
    "offers.shop",
    "offers.price",
    "fits.model",
    "fits.year",
    "stock.10001",
    "rare",
];
pub const SORTABLE: [&str; 6] = ["price", "brand", "tags", "date", "offers.price", "rare"];

pub fn sample_skewed<T: Copy>(random: &mut Random, items: &[T]) -> T {
    items[random.sample_zipf(items.len() as u64) as usize]
}

pub fn sample_list<T>(
    random: &mut Random,
    max_length: u64,
    mut sample: impl FnMut(&mut Random) -> T,
) -> Vec<T> {
    (0..=random.sample_below(max_length)).map(|_| sample(random)).collect()
}

pub fn choose_value(random: &mut Random, values: Value) -> Value {
    values[random.sample_below(values.as_array().unwrap().len() as u64) as usize].clone()
}

pub fn generate_code(random: &mut Random) -> String {
    let number = 12340 + random.sample_zipf(60);
    match random.sample_below(6) {
        0 => format!("{number}-A"),
        1 => format!("BP-{number}"),
        2 => format!("0 986 {number}"),
        3 => format!("bp{number}x"),
        _ => number.to_string(),
    }
}

fn generate_text(random: &mut Random, max_word_count: u64) -> String {
    let words = sample_list(random, max_word_count, |random| match random.sample_percent(4) {
        true => generate_code(random),
        false => sample_skewed(random, &WORDS).to_owned(),
    });
    words.join(" ")
}

/// Numbers, and strings that equal them in a filter or in a response.
fn generate_tag(random: &mut Random) -> Value {
    let tags = json!([
        5,
        "5",
        "5.0",
        7.5,
        "7.50",
        "red",
        "Red",
        "blue",
        true,
        "",
        null,
        0,
        "007",
        1e21,
        "1000000000000000000000",
        "12E3",
        12000,
        "green",
        "grey"
    ]);
    choose_value(random, tags)
}

fn generate_fit(random: &mut Random) -> Value {
    let (make, model) = (sample_skewed(random, &MAKES), sample_skewed(random, &MODELS));
    let first = 2010 + random.sample_zipf(12);
    let last = (!random.sample_percent(5)).then(|| first + random.sample_below(4) - 1);
    json!({"make": make, "model": model, "from": first, "to": last})
}

fn generate_document(random: &mut Random, id: &str, group_count: u64) -> Value {
    let generate_offer = |random: &mut Random| json!({"shop": random.sample_below(4), "price": random.sample_below(30), "sku": 4710 + random.sample_zipf(9)});
    let dates = json!([
        "2026-06-01T16:00:00Z",
        "2026-06-01T18:00:00+02:00",
        "2026-07-01",
        "2025-01-01T00:00:00Z"
    ]);
    let cents = random.sample_below(400);
    let mut document = json!({
        "name": generate_text(random, 5),
        "description": generate_text(random, 8),
        "category": sample_skewed(random, &["Brake", "Filter", "Engine", "Oil", "Sensor", "Wheel kit", "Hose"]),
        "brand": sample_skewed(random, &BRANDS),
        "sku": generate_code(random),
        "price": if random.sample_percent(5) { json!(cents.to_string()) } else { json!(cents as f64 / 4.0) },
        "tags": sample_list(random, 3, generate_tag),
        "family": format!("{}{}", random.choose_item(&["f", "F"]), random.sample_zipf(group_count)),
        "groups": sample_list(random, 3, |random| random.sample_below(group_count)),
        "shop": random.sample_zipf(4),
        "date": choose_value(random, dates),
        "offers": sample_list(random, 3, generate_offer),
        "fits": sample_list(random, 2, generate_fit),
        "stock": {(10001 + random.sample_below(3)).to_string(): choose_value(random, json!([2, 4711, "low", "brake"]))},
    });
    let members = document.as_object_mut().unwrap();
    members.retain(|_, _| !random.sample_percent(8));
    members.extend(random.sample_percent(1).then(|| ("rare".to_owned(), generate_tag(random))));
    members.extend(random.sample_percent(1).then(|| ("extra".to_owned(), json!({"size": 3}))));
    document["id"] = id.into();
    document
}

fn generate_settings(random: &mut Random) -> Value {
    let ranking_rules = json!([
        ["sort", "words", "typo", "attribute", "exactness"],
        ["words", "typo", "sort", "proximity", "price:desc"],
        ["words", "sort", "attribute", "date:asc"],
    ]);
    let optional = [
        ("rankingRules", choose_value(random, ranking_rules)),
        ("distinctAttribute", json!(random.choose_item(&["family", "groups", "sku"]))),
        ("stopWords", json!(["a", "in", "the"])),
        ("partNumberAttributes", json!(["sku"])),
        (
            "elementAttributes",
            json!({"fits": {"queryFields": ["make", "model"], "ranges": {"year": ["from", "to"]}}, "offers": {}}),
        ),
        ("synonyms", json!({"disc": ["wheel"], "spark plug": ["sensor"]})),
        ("searchableAttributes", json!(["name", "category", "sku", "description", "brand"])),
        ("displayedAttributes", json!(["id", "name", "brand", "offers", "tags", "extra", "rare"])),
        ("pagination", json!({"maxTotalHits": random.choose_item(&[1, 7, 30, 100])})),
        (
            "faceting",
            json!({
                "maxValuesPerFacet": random.choose_item(&[0, 1, 3, 6, 12, 100]),
                "sortFacetValuesBy": {"*": random.choose_item(&["alpha", "alpha", "count"])},
            }),
        ),
    ];
    let mut settings = json!({
        "filterableAttributes": Vec::from_iter(FILTERABLE.into_iter().chain(["offers", "extra", "fits"])),
        "sortableAttributes": SORTABLE,
    });
    for (name, value) in optional {
        let is_rare = matches!(name, "rankingRules" | "distinctAttribute" | "displayedAttributes");
        if random.sample_percent(if is_rare { 15 } else { 45 }) {
            settings[name] = value;
        }
    }
    settings
}

/// Returns unique ids. In a skewed catalog, the first shard of `placement` owns most.
fn generate_ids(random: &mut Random, placement: &Placement, count: usize) -> Vec<String> {
    let (first_shard, kept_percent) =
        (placement.list_shards().next(), random.choose_item(&[100, 100, 20, 3]));
    let ids = (0..).map(|number| match number % 50 {
        7 => format!("{},{}", number - 2, number - 1),
        9 => format!(" {number}"),
        _ => number.to_string(),
    });
    let is_kept = |id: &String| {
        Some(placement.find_shard(id.as_bytes())) == first_shard
            || random.sample_percent(kept_percent)
    };
    ids.filter(is_kept).take(count).collect()
}

fn generate_placement(random: &mut Random) -> Placement {
    match random.sample_below(8) {
        0 | 1 => Placement::from_shard(random.sample_below(4) as u32),
        2 => create_placement([0, 3]),
        3 | 4 => create_placement(1..=2),
        5 => create_placement(2..=4),
        _ => create_placement(1..=5),
    }
}

/// Loads three indexes, and then changes some documents, so that segments have deletions and patches.
pub fn generate_cluster(random: &mut Random) -> Cluster {
    let placements = INDEX_UIDS.map(|uid| (uid, generate_placement(random)));
    let cluster = Cluster::new(placements.clone());
    let shared_settings = random.sample_percent(50).then(|| generate_settings(random));
    for (uid, placement) in placements {
        let engine = &cluster.engine;
        engine.update_settings(
            uid,
            &shared_settings.clone().unwrap_or_else(|| generate_settings(random)),
        );
        // The limit of a rare word grows from 1,764 documents on.
        let count = random.choose_item(&[1, 8, 30, 60, 60, 150, 150, 400, 400, 1200, 4000]);
        let (ids, group_count) =
            (generate_ids(random, &placement, count), random.choose_item(&[3, 30, 300, 3000]));
        for percent in [100, 20, 5] {
            let mut select_ids =
                || Vec::from_iter(ids.iter().filter(|_| random.sample_percent(percent)));
            let [written, patched, deleted] = [(); 3].map(|()| select_ids());
            let documents = written.iter().map(|id| generate_document(random, id, group_count));
            engine.write_documents(
                uid,
                WriteMethod::Replace,
                json!(Vec::from_iter(documents)).to_string(),
            );
            if percent < 100 {
                let patches =
                    patched.iter().map(|id| json!({"id": id, "price": random.sample_below(90)}));
                engine.write_documents(
                    uid,
                    WriteMethod::Update,
                    json!(Vec::from_iter(patches)).to_string(),
                );
                engine.delete_documents(uid, json!(deleted).to_string());
            }
        }
    }
    cluster.merge_segments(random.sample_below(6) as usize);
    cluster
}
