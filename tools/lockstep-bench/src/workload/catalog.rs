//! The parts catalog: index sizes, settings and documents.

use serde_json::{Value, json};

use super::Random;
use super::vocabulary::*;

const BRAND_COUNT: u64 = 800;
const VEHICLE_MODEL_COUNT: u64 = 1000;
const VOCABULARY_SIZE: u64 = 2_000_000;
/// With 40 indexes, the largest holds a fifth of the documents.
const INDEX_SIZE_EXPONENT: f64 = 0.9;
/// `A` is a letter and `9` a digit.
const PART_NUMBER_LAYOUTS: &[&str] = &[
    "AAA.9999-99",
    "99999-A9A-999",
    "AA999999",
    "0 999 999 999",
    "999A9999",
    "A99-99999",
    "009999999",
    "9A9 999 999 A",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::Args, serde::Serialize, serde::Deserialize)]
pub struct Catalog {
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Document count over all indexes.
    #[arg(long = "documents", default_value_t = 1_500_000)]
    pub document_count: u64,
    #[arg(long = "indexes", default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    pub index_count: u64,
}

/// The numbers of the updates that last wrote a document's text and its price. 0 is the initial load.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Revision {
    pub text: u64,
    pub price: u64,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Part {
    pub id: u64,
    pub part_number: String,
    pub cross_references: Vec<String>,
    pub name: String,
    pub brand: String,
    pub category: &'static str,
    pub description: String,
    pub vehicles: Vec<String>,
    pub price_cents: u64,
    pub stock: u64,
}

impl Catalog {
    pub const SEARCHABLE_ATTRIBUTES: [&str; 6] =
        ["partNumber", "crossReferences", "name", "brand", "category", "description"];

    pub fn get_index_uid(index: u64) -> String {
        format!("parts-{index:02}")
    }

    /// The fraction of documents, searches and updates that belongs to `index`.
    pub fn compute_index_weight(&self, index: u64) -> f64 {
        let compute_weight = |index: u64| ((index + 1) as f64).powf(-INDEX_SIZE_EXPONENT);
        compute_weight(index) / (0..self.index_count).map(compute_weight).sum::<f64>()
    }

    /// The initial load holds the ids `0..size`.
    pub fn compute_index_size(&self, index: u64) -> u64 {
        ((self.compute_index_weight(index) * self.document_count as f64).round() as u64).max(1)
    }

    /// Settings that Lockstep and Meilisearch both accept.
    pub fn build_settings() -> Value {
        json!({
            "searchableAttributes": Self::SEARCHABLE_ATTRIBUTES,
            "filterableAttributes": ["brand", "category", "vehicles", "price", "stock"],
            "sortableAttributes": ["price"],
        })
    }

    /// Returns `(price_cents, stock)`.
    pub fn generate_price(&self, index: u64, id: u64, price_revision: u64) -> (u64, u64) {
        let mut random = Random::from_key(&[self.seed, 1, index, id, price_revision]);
        let magnitude = 200 << random.sample_below(9);
        let stock = if random.sample_percent(15) { 0 } else { 1 + random.sample_zipf(500) };
        (magnitude + random.sample_below(magnitude), stock)
    }

    pub fn generate_part(&self, index: u64, id: u64, revision: Revision) -> Part {
        let random = &mut Random::from_key(&[self.seed, 0, index, id]);
        let category = if random.sample_percent(50) {
            PART_TYPES[random.sample_zipf(PART_TYPES.len() as u64) as usize]
        } else {
            random.choose_item(&PART_TYPES)
        };
        let mut name = String::with_capacity(64);
        for (percent, words) in
            [(55, &POSITIONS[..]), (70, &QUALIFIERS), (100, &[category]), (40, &PACKAGES)]
        {
            if random.sample_percent(percent) {
                name.push_str(random.choose_item(words));
                name.push(' ');
            }
        }
        name.pop();
        name[..1].make_ascii_uppercase();
        let mut brand = String::with_capacity(16);
        push_synthetic_name(&mut brand, self.get_word_key(1, random.sample_zipf(BRAND_COUNT)));
        let mut description = String::with_capacity(192);
        for _ in 0..8 + random.sample_below(12) {
            self.push_description_word(&mut description, random);
            description.push(' ');
        }
        // Only the last word depends on the revision, so searches for the others always match.
        self.push_description_word(
            &mut description,
            &mut Random::from_key(&[random.next_u64(), revision.text]),
        );
        let (price_cents, stock) = self.generate_price(index, id, revision.price);
        Part {
            id,
            part_number: generate_part_number(random),
            cross_references: (0..random.sample_below(4))
                .map(|_| generate_part_number(random))
                .collect(),
            name,
            brand,
            category,
            description,
            vehicles: self.generate_vehicles(random),
            price_cents,
            stock,
        }
    }

    fn get_word_key(&self, list: u64, rank: u64) -> u64 {
        self.seed.rotate_left(32) ^ (list << 28) ^ rank
    }

    fn push_description_word(&self, output: &mut String, random: &mut Random) {
        let rank = random.sample_zipf(VOCABULARY_SIZE);
        match COMMON_WORDS.get(rank as usize) {
            Some(word) => output.push_str(word),
            None => push_synthetic_word(
                output,
                self.get_word_key(0, rank),
                if rank < 30_000 { 2 } else { 3 },
            ),
        }
    }

    /// Runs of consecutive model years. The count has a Pareto tail, up to 200.
    fn generate_vehicles(&self, random: &mut Random) -> Vec<String> {
        let count = if random.sample_percent(35) {
            200 / (1 + random.sample_below(200))
        } else {
            1 + random.sample_below(3)
        } as usize;
        let mut vehicles = Vec::with_capacity(count);
        while vehicles.len() < count {
            let model = random.sample_zipf(VEHICLE_MODEL_COUNT);
            let first_year = 1996 + random.sample_below(26);
            for year in (first_year..first_year + 6).take(count - vehicles.len()) {
                let mut vehicle = String::with_capacity(32);
                vehicle.push_str(MAKES[model as usize % MAKES.len()]);
                vehicle.push(' ');
                push_synthetic_name(&mut vehicle, self.get_word_key(2, model));
                vehicle.push(' ');
                vehicle.push_str(itoa::Buffer::new().format(year));
                if !vehicles.contains(&vehicle) {
                    vehicles.push(vehicle);
                }
            }
        }
        vehicles
    }
}

pub(super) fn generate_part_number(random: &mut Random) -> String {
    let layout = random.choose_item(PART_NUMBER_LAYOUTS);
    let generate_character = |symbol| match symbol {
        b'A' => char::from(b'A' + random.sample_below(26) as u8),
        b'9' => char::from(b'0' + random.sample_below(10) as u8),
        literal => char::from(literal),
    };
    layout.bytes().map(generate_character).collect()
}

fn push_all(output: &mut Vec<u8>, pieces: &[&str]) {
    for piece in pieces {
        output.extend_from_slice(piece.as_bytes());
    }
}

fn push_strings(output: &mut Vec<u8>, values: &[String]) {
    for (position, value) in values.iter().enumerate() {
        push_all(output, &[if position == 0 { "\"" } else { ",\"" }, value, "\""]);
    }
}

impl Part {
    /// Appends the document as JSON. Generated text needs no escaping.
    pub fn write_json(&self, output: &mut Vec<u8>) {
        self.write_id(output);
        push_all(output, &[r#","partNumber":""#, &self.part_number, r#"","crossReferences":["#]);
        push_strings(output, &self.cross_references);
        push_all(output, &[r#"],"name":""#, &self.name, r#"","brand":""#, &self.brand]);
        push_all(output, &[r#"","category":""#, self.category]);
        push_all(output, &[r#"","description":""#, &self.description, r#"","vehicles":["#]);
        push_strings(output, &self.vehicles);
        output.push(b']');
        self.write_price(output);
    }

    pub(super) fn write_id(&self, output: &mut Vec<u8>) {
        push_all(output, &[r#"{"id":"#, itoa::Buffer::new().format(self.id)]);
    }

    pub(super) fn write_price(&self, output: &mut Vec<u8>) {
        let mut digits = itoa::Buffer::new();
        push_all(output, &[r#","price":"#, digits.format(self.price_cents / 100), "."]);
        push_all(output, &[&digits.format(100 + self.price_cents % 100)[1..]]);
        push_all(output, &[r#","stock":"#, digits.format(self.stock), "}"]);
    }

    /// The values of the searchable attributes.
    pub fn get_searchable_values(&self) -> impl Iterator<Item = &str> {
        [&*self.name, &self.brand, self.category, &self.part_number, &self.description]
            .into_iter()
            .chain(self.cross_references.iter().map(String::as_str))
    }
}
