//! The parts catalog: index sizes, settings and the generation of parts.

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::part::FIRST_YEAR;
use super::vocabulary::*;
use super::{Fit, Part, Random, Schema};

const VOCABULARY_SIZE: u64 = 2_000_000;
/// With 40 indexes, the largest holds a fifth of the documents.
const INDEX_SIZE_EXPONENT: f64 = 0.9;
pub const CHANNEL_COUNT: u64 = 8;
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

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
pub enum SettingsProfile {
    /// Only filterable and sortable attributes.
    Default,
    /// Also `searchableAttributes`.
    Searchable,
    /// Also `partNumberAttributes`, which only Lockstep accepts.
    PartNumbers,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::Args, Serialize, Deserialize)]
pub struct Catalog {
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Document count over all indexes.
    #[arg(long = "documents", default_value_t = 1_500_000)]
    pub document_count: u64,
    #[arg(long = "indexes", default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    pub index_count: u64,
    /// Give all indexes the same size and traffic, and load them in turn, as a test of scaling over shards needs.
    #[arg(long = "equal-indexes")]
    #[serde(default)]
    pub has_equal_indexes: bool,
    #[arg(long, value_enum, default_value = "reference")]
    pub schema: Schema,
    #[arg(long, value_enum, default_value = "searchable")]
    pub profile: SettingsProfile,
    /// Price lists for the largest index. Each search of it uses one, and a few are far busier than the rest.
    #[arg(long = "price-lists", default_value_t = 0)]
    #[serde(default)]
    pub price_list_count: u64,
    /// Row count over all price lists.
    #[arg(long = "prices", default_value_t = 0)]
    #[serde(default)]
    pub price_count: u64,
}

/// The numbers of the updates that last wrote a document's text and its price. 0 is the initial load.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Revision {
    pub text: u64,
    pub price: u64,
}

impl Catalog {
    /// The reference schema with `searchableAttributes`.
    pub const fn new(seed: u64, document_count: u64, index_count: u64) -> Self {
        let (schema, profile) = (Schema::Reference, SettingsProfile::Searchable);
        Self {
            seed,
            document_count,
            index_count,
            has_equal_indexes: false,
            schema,
            profile,
            price_list_count: 0,
            price_count: 0,
        }
    }

    pub fn get_index_uid(index: u64) -> String {
        format!("parts-{index:02}")
    }

    /// The fraction of documents, searches and updates that belongs to `index`.
    pub fn compute_index_weight(&self, index: u64) -> f64 {
        let exponent = if self.has_equal_indexes { 0.0 } else { INDEX_SIZE_EXPONENT };
        let compute_weight = |index: u64| ((index + 1) as f64).powf(-exponent);
        compute_weight(index) / (0..self.index_count).map(compute_weight).sum::<f64>()
    }

    /// The initial load holds the ids `0..size`.
    pub fn compute_index_size(&self, index: u64) -> u64 {
        ((self.compute_index_weight(index) * self.document_count as f64).round() as u64).max(1)
    }

    /// The approximate size of one document as JSON.
    pub fn get_document_bytes(&self) -> u64 {
        match self.schema {
            Schema::Reference => 500,
            Schema::Fitment => 640,
            Schema::Listings => 1060,
        }
    }

    pub fn build_settings(&self) -> Value {
        let mut filterable = vec!["brand", "category", "position", "price", "stock"];
        filterable.extend(match self.schema {
            Schema::Reference => &["vehicles"][..],
            Schema::Fitment => &["fits"],
            Schema::Listings => &["fits", "fitKeys", "categories", "channel"],
        });
        let mut settings =
            json!({"filterableAttributes": filterable, "sortableAttributes": ["price"]});
        if self.profile != SettingsProfile::Default {
            let name = if self.schema == Schema::Listings { "title" } else { "name" };
            settings["searchableAttributes"] =
                json!(["partNumber", "crossReferences", name, "brand", "category", "description"]);
        }
        if self.profile == SettingsProfile::PartNumbers {
            settings["partNumberAttributes"] = json!(["partNumber", "crossReferences"]);
        }
        if self.price_list_count > 0 {
            settings["priceListIndex"] = super::PRICE_INDEX_UID.into();
        }
        settings
    }

    /// Returns an index into `PART_TYPES`.
    fn generate_category(&self, index: u64, id: u64) -> usize {
        let mut random = Random::from_key(&[self.seed, 5, index, id]);
        let count = PART_TYPES.len() as u64;
        let is_skewed = random.sample_percent(50);
        (if is_skewed { random.sample_zipf(count) } else { random.sample_below(count) }) as usize
    }

    /// Returns `(price_cents, stock)`. A category's prices span a factor of 8.
    pub fn generate_price(&self, index: u64, id: u64, price_revision: u64) -> (u64, u64) {
        let category = self.generate_category(index, id) as u64;
        let mut random = Random::from_key(&[self.seed, 1, index, id, price_revision]);
        let exponent = Random::from_key(&[category]).sample_below(7) + random.sample_below(3);
        let magnitude = 200 << exponent;
        let stock = if random.sample_percent(15) { 0 } else { 1 + random.sample_zipf(500) };
        (magnitude + random.sample_below(magnitude), stock)
    }

    /// Generates only what filters, facets and sorting read, and leaves the text empty.
    pub fn generate_attributes(&self, index: u64, id: u64, revision: Revision) -> Part {
        let random = &mut Random::from_key(&[self.seed, 6, index, id]);
        let category = self.generate_category(index, id);
        let (price_cents, stock) = self.generate_price(index, id, revision.price);
        Part {
            id,
            brand: &BRANDS[random.sample_zipf(BRANDS.len() as u64) as usize],
            category: PART_TYPES[category],
            category_group: CATEGORY_GROUPS[category % CATEGORY_GROUPS.len()],
            position: if random.sample_percent(55) {
                random.choose_item(&POSITIONS)
            } else {
                "any"
            },
            channel: random.sample_below(CHANNEL_COUNT),
            fits: generate_fits(random),
            price_cents,
            stock,
            ..Part::default()
        }
    }

    pub fn generate_part(&self, index: u64, id: u64, revision: Revision) -> Part {
        let mut part = self.generate_attributes(index, id, revision);
        let random = &mut Random::from_key(&[self.seed, 0, index, id]);
        part.part_number = generate_part_number(random);
        part.cross_references =
            (0..random.sample_below(4)).map(|_| generate_part_number(random)).collect();
        part.name = generate_name(&part, random);
        if self.schema == Schema::Listings {
            let vehicles: Vec<_> = part.fits.iter().take(4).map(Fit::to_string).collect();
            let Part { brand, part_number, name, .. } = &part;
            part.name = format!("{brand} {part_number} {name} for {}", vehicles.join(", "));
        }
        part.description.reserve(320);
        for _ in 0..17 + random.sample_below(18) {
            self.push_description_word(&mut part.description, random);
            part.description.push(' ');
        }
        // Only the last word depends on the revision, so searches for the others always match.
        self.push_description_word(
            &mut part.description,
            &mut Random::from_key(&[random.next_u64(), revision.text]),
        );
        part
    }

    /// One rare word in 16 has an accent, if it has an `e`.
    fn push_description_word(&self, output: &mut String, random: &mut Random) {
        let rank = random.sample_zipf(VOCABULARY_SIZE);
        if let Some(word) = COMMON_WORDS.get(rank as usize) {
            return output.push_str(word);
        }
        let start = output.len();
        let syllable_count = if rank < 30_000 { 2 } else { 3 };
        push_synthetic_word(output, self.seed.rotate_left(32) ^ rank, syllable_count);
        if rank.is_multiple_of(16)
            && let Some(offset) = output[start..].find('e')
        {
            output.replace_range(start + offset..=start + offset, "é");
        }
    }
}

fn generate_name(part: &Part, random: &mut Random) -> String {
    let words = [
        (part.position != "any").then_some(part.position),
        random.sample_percent(70).then(|| random.choose_item(&QUALIFIERS)),
        Some(part.category),
        random.sample_percent(40).then(|| random.choose_item(&PACKAGES)),
    ];
    let mut name = Vec::from_iter(words.into_iter().flatten()).join(" ");
    name[..1].make_ascii_uppercase();
    name
}

/// The number of entries has a Pareto tail, up to 200.
fn generate_fits(random: &mut Random) -> Vec<Fit> {
    let count = if random.sample_percent(35) {
        200 / (1 + random.sample_below(200))
    } else {
        1 + random.sample_below(2)
    };
    let generate_fit = |_| {
        let model = random.sample_zipf(MODELS.len() as u64) as u32;
        let year_from = FIRST_YEAR + random.sample_below(26) as u32;
        Fit { model, year_from, year_to: year_from + random.sample_below(6) as u32 }
    };
    (0..count).map(generate_fit).collect()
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
