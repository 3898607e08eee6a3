//! The sample catalog: invented parts with part numbers, fitment, stock by warehouse and price lists.

use rand::prelude::*;
use serde_json::{Value, json};

const PART_COUNT: usize = 20_000;
pub const PRICE_LISTS: [&str; 2] = ["north", "south"];
const NET_PRICE_COUNT: usize = 500;
const BRANDS: [&str; 10] = [
    "Altavo", "Brenner", "Corvex", "Duralis", "Eskar", "Fennec", "Granit", "Halden", "Ionix",
    "Jura",
];
const GRADES: [&str; 5] = ["Standard", "Premium", "Heavy duty", "Performance", "Economy"];
const WAREHOUSES: [&str; 4] = ["ATL", "CHI", "DAL", "SEA"];
const AXLES: &[&str] = &["Front", "Rear"];
const SIDES: &[&str] = &["Front left", "Front right", "Rear left", "Rear right"];

/// The name, category, variants and lowest price of each part type.
const PART_TYPES: [(&str, &str, &[&str], u32); 14] = [
    ("ceramic brake pad set", "Brakes", AXLES, 25),
    ("vented brake rotor", "Brakes", AXLES, 40),
    ("brake caliper", "Brakes", SIDES, 70),
    ("oil filter", "Filters", &["Spin-on", "Cartridge"], 5),
    ("air filter", "Filters", &["Engine", "Cabin"], 10),
    ("spark plug", "Ignition", &["Iridium", "Platinum", "Copper"], 4),
    ("ignition coil", "Ignition", &["Pencil", "Block"], 25),
    ("control arm", "Suspension", SIDES, 45),
    ("shock absorber", "Suspension", AXLES, 50),
    ("wheel bearing", "Suspension", AXLES, 30),
    ("water pump", "Cooling", &["Mechanical", "Electric"], 45),
    ("radiator hose", "Cooling", &["Upper", "Lower"], 12),
    ("oxygen sensor", "Exhaust", &["Upstream", "Downstream"], 35),
    ("wheel bolt", "Fasteners", &["M12x1.25", "M12x1.5", "M14x1.5"], 2),
];

const VEHICLES: [(&str, [&str; 3]); 6] = [
    ("Honda", ["Civic", "Accord", "CR-V"]),
    ("Toyota", ["Corolla", "Camry", "RAV4"]),
    ("Ford", ["F-150", "Explorer", "Focus"]),
    ("Chevrolet", ["Silverado", "Malibu", "Equinox"]),
    ("Volkswagen", ["Golf", "Jetta", "Tiguan"]),
    ("Subaru", ["Outback", "Forester", "Impreza"]),
];

pub fn build_settings() -> Value {
    json!({
        "searchableAttributes": ["name", "partNumber", "crossReferences", "brand", "category", "description"],
        "partNumberAttributes": ["partNumber", "crossReferences"],
        "filterableAttributes": ["brand", "category", "price", "fits", "stock"],
        "elementAttributes": {"stock": {}},
        "sortableAttributes": ["price"],
        "priceListIndex": "prices",
    })
}

pub fn build_price_index_settings() -> Value {
    json!({"priceListFormat": {"attribute": "price", "groupAttributes": ["brand", "category"]}})
}

/// Each shop has a factor for some brands, for one category and for the rest, and net prices for
/// some of `parts`.
pub fn generate_price_rows(parts: &Value) -> Value {
    let random = &mut SmallRng::seed_from_u64(2);
    let mut rows = Vec::new();
    for list in PRICE_LISTS {
        let brands = BRANDS.sample(random, 4).map(|brand| json!({"brand": brand}));
        let mut groups = Vec::from_iter(brands);
        groups.extend([json!({"category": choose_item(&PART_TYPES, random).1}), json!({})]);
        for mut row in groups {
            row["factor"] = (f64::from(random.random_range(60..=95)) / 100.0).into();
            rows.push((list, row));
        }
        for id in rand::seq::index::sample(random, PART_COUNT, NET_PRICE_COUNT) {
            let cents =
                parts[id]["price"].as_f64().unwrap_or_default() * random.random_range(40.0..70.0);
            rows.push((list, json!({"documentId": id, "price": cents.round() / 100.0})));
        }
    }
    let complete_row = |(id, (list, mut row)): (usize, (&str, Value))| {
        (row["id"], row["list"]) = (id.into(), list.into());
        row
    };
    rows.into_iter().enumerate().map(complete_row).collect()
}

pub fn generate_parts() -> Value {
    let random = &mut SmallRng::seed_from_u64(1);
    (0..PART_COUNT).map(|id| generate_part(id, random)).collect()
}

fn choose_item<T: Copy>(items: &[T], random: &mut SmallRng) -> T {
    items[random.random_range(..items.len())]
}

fn generate_part(id: usize, random: &mut SmallRng) -> Value {
    let (part_type, category, variants, lowest_price) = choose_item(&PART_TYPES, random);
    let (brand, grade) = (choose_item(&BRANDS, random), choose_item(&GRADES, random));
    let cross_references: Value = (0..random.random_range(0..3))
        .map(|_| {
            format!("0 986 {:03} {:03}", random.random_range(0..1000), random.random_range(0..1000))
        })
        .collect();
    let fits: Value = (0..random.random_range(1..=4)).map(|_| generate_fit(random)).collect();
    let stock = WAREHOUSES.map(|warehouse| {
        json!({"warehouse": warehouse, "quantity": random.random_range(-15..40).max(0)})
    });
    json!({
        "id": id,
        "name": format!("{} {part_type}", choose_item(variants, random)),
        "partNumber": format!("{}-{}", brand[..2].to_uppercase(), 10_000 + id),
        "crossReferences": cross_references,
        "brand": brand,
        "category": category,
        "description": format!("{grade} {part_type} with a {}-year warranty.", random.random_range(1..=5)),
        "price": f64::from(random.random_range(100 * lowest_price..400 * lowest_price)) / 100.0,
        "fits": fits,
        "stock": stock,
    })
}

fn generate_fit(random: &mut SmallRng) -> Value {
    let (make, models) = choose_item(&VEHICLES, random);
    let year_from = random.random_range(2005..2022);
    let year_to = year_from + random.random_range(0..5);
    json!({"make": make, "model": choose_item(&models, random), "yearFrom": year_from, "yearTo": year_to})
}
