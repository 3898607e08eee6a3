//! The search mix.

use serde_json::{Value, json};

use super::catalog::generate_part_number;
use super::{Catalog, Part, Random, Revision};

pub const SEARCH_LIMIT: usize = 20;
pub const RETRIEVED_ATTRIBUTES: [&str; 5] = ["id", "partNumber", "name", "price", "stock"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, strum::IntoStaticStr)]
#[strum(serialize_all = "kebab-case")]
pub enum QueryKind {
    PartNumber,
    Prefix,
    VehicleFilter,
    Typo,
    Facets,
    Sort,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Filter {
    Vehicle(String),
    InStock { category: &'static str, brand: Option<String>, min_price: u64 },
}

impl Filter {
    pub fn matches(&self, part: &Part) -> bool {
        match self {
            Self::Vehicle(vehicle) => part.vehicles.contains(vehicle),
            Self::InStock { category, brand, min_price } => {
                part.category == *category
                    && part.stock > 0
                    && part.price_cents >= min_price * 100
                    && brand.as_ref().is_none_or(|brand| *brand == part.brand)
            }
        }
    }

    fn to_expression(&self) -> String {
        match self {
            Self::Vehicle(vehicle) => format!("vehicles = '{vehicle}'"),
            Self::InStock { category, brand, min_price } => {
                let brand = brand
                    .as_ref()
                    .map(|brand| format!(" AND brand = '{brand}'"))
                    .unwrap_or_default();
                format!("category = '{category}'{brand} AND stock > 0 AND price >= {min_price}")
            }
        }
    }
}

#[derive(Clone, Debug)]
pub struct Search {
    pub kind: QueryKind,
    pub index: u64,
    pub query: String,
    pub filter: Option<Filter>,
    pub is_highlighted: bool,
    /// Retrieves only [`RETRIEVED_ATTRIBUTES`].
    pub is_projected: bool,
    /// A part whose text matches the query.
    pub source_id: Option<u64>,
}

impl Search {
    /// The body of a Meilisearch search request.
    pub fn to_request(&self) -> Value {
        let mut request = json!({"q": self.query, "limit": SEARCH_LIMIT});
        if let Some(filter) = &self.filter {
            request["filter"] = filter.to_expression().into();
        }
        if self.is_projected {
            request["attributesToRetrieve"] = json!(RETRIEVED_ATTRIBUTES);
        }
        if self.is_highlighted {
            request["attributesToHighlight"] = json!(["name"]);
        }
        match self.kind {
            QueryKind::Facets => request["facets"] = json!(["brand", "category"]),
            QueryKind::Sort => request["sort"] = json!(["price:asc"]),
            _ => {}
        }
        request
    }
}

impl Catalog {
    /// Samples a Zipf-distributed part. Popularity is unrelated to the id order.
    pub(super) fn sample_popular_id(random: &mut Random, index_size: u64) -> u64 {
        // Ranks are grouped by 16, so the most popular part gets about 0.4% of an index's traffic.
        let rank = random.sample_zipf(index_size.div_ceil(16)) * 16 + random.sample_below(16);
        Random::from_key(&[rank]).sample_below(index_size)
    }

    /// `index_size` is `compute_index_size(index)`.
    pub fn generate_search(&self, index: u64, index_size: u64, number: u64) -> Search {
        let random = &mut Random::from_key(&[self.seed, 2, number]);
        let part = self.generate_part(
            index,
            Self::sample_popular_id(random, index_size),
            Revision::default(),
        );
        let mut source_id = Some(part.id);
        let (kind, query, filter) = match random.sample_below(100) {
            0..15 => {
                let reference = part.cross_references.get(random.sample_below(6) as usize);
                (QueryKind::PartNumber, reference.unwrap_or(&part.part_number).clone(), None)
            }
            15..22 => {
                let length = 4 + random.sample_below(part.part_number.len() as u64 - 4) as usize;
                (QueryKind::PartNumber, part.part_number[..length].to_owned(), None)
            }
            22..25 => {
                source_id = None;
                (QueryKind::PartNumber, generate_part_number(random), None)
            }
            25..55 => {
                let text = generate_text(&part, random);
                let length = 1 + random
                    .sample_below(text.len() as u64)
                    .max(random.sample_below(text.len() as u64));
                (QueryKind::Prefix, text[..length as usize].trim_end().to_owned(), None)
            }
            55..75 => {
                let vehicle =
                    part.vehicles[random.sample_below(part.vehicles.len() as u64) as usize].clone();
                let text = if random.sample_percent(50) {
                    part.category.to_owned()
                } else {
                    generate_text(&part, random)
                };
                (QueryKind::VehicleFilter, text, Some(Filter::Vehicle(vehicle)))
            }
            75..85 => (QueryKind::Typo, insert_typo(&generate_text(&part, random), random), None),
            85..95 => (QueryKind::Facets, generate_text(&part, random), None),
            _ => {
                let brand = random.sample_percent(50).then(|| part.brand.clone());
                let filter = Filter::InStock {
                    category: part.category,
                    brand,
                    min_price: random.sample_below(100),
                };
                (QueryKind::Sort, String::new(), Some(filter))
            }
        };
        let is_highlighted = kind == QueryKind::Prefix && random.sample_percent(33);
        Search {
            kind,
            index,
            query,
            filter,
            is_highlighted,
            is_projected: random.sample_percent(50),
            source_id,
        }
    }
}

fn generate_text(part: &Part, random: &mut Random) -> String {
    let stable_words: Vec<_> = part.description.rsplit(' ').skip(1).collect();
    let Part { brand, category, name, .. } = part;
    let word = random.choose_item(&stable_words);
    let text = match random.sample_below(6) {
        0 => name.clone(),
        1 => format!("{brand} {category}"),
        2 => format!("{category} {word}"),
        3 => format!("{word} {category}"),
        4 => format!("{brand} {category} {word}"),
        _ => format!("{word} {}", random.choose_item(&stable_words)),
    };
    text.to_ascii_lowercase()
}

/// Makes one edit after the first letter of a word that is long enough to tolerate it.
pub(crate) fn insert_typo(text: &str, random: &mut Random) -> String {
    let mut words: Vec<String> = text.split(' ').map(Into::into).collect();
    let eligible: Vec<_> =
        (0..words.len()).filter(|position| words[*position].len() >= 5).collect();
    if !eligible.is_empty() {
        let word = &mut words[random.choose_item(&eligible)];
        let offset = 1 + random.sample_below(word.len() as u64 - 2) as usize;
        let letter = char::from(b'a' + random.sample_below(26) as u8);
        let removed = word.remove(offset);
        match random.sample_below(4) {
            0 if word.len() >= 5 => {}
            1 => word.insert(offset + 1, removed),
            2 => word.insert_str(offset, &format!("{letter}{removed}")),
            _ => word.insert(offset, letter),
        }
    }
    words.join(" ")
}
