//! The reference mix and the browsing mix.

use super::catalog::generate_part_number;
use super::text::{generate_text, insert_typo, sample_prefix};
use super::vocabulary::{BRANDS, PART_TYPES, POSITIONS};
use super::*;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Mix {
    /// Every kind of search. On listings, it is the storefront mix.
    #[default]
    All,
    /// Only pages without text: four vehicle pages to one category page.
    Browsing,
}

impl Catalog {
    /// Samples a Zipf-distributed part. Popularity is unrelated to the id order.
    pub fn sample_popular_id(random: &mut Random, index_size: u64) -> u64 {
        // Ranks are grouped by 16, so the most popular part gets about 0.4% of an index's traffic.
        let rank = random.sample_zipf(index_size.div_ceil(16)) * 16 + random.sample_below(16);
        Random::from_key(&[rank]).sample_below(index_size)
    }

    /// `index_size` is `compute_index_size(index)`. A lookup also searches `other_indexes`.
    pub fn generate_request(
        &self,
        mix: Mix,
        (index, index_size): (u64, u64),
        other_indexes: &[u64],
        number: u64,
    ) -> Request {
        let random = &mut Random::from_key(&[self.seed, 2, number]);
        let id = Self::sample_popular_id(random, index_size);
        let part = self.generate_part(index, id, Revision::default());
        let search = Search { index, limit: PAGE_SIZE, source_id: Some(id), ..Search::default() };
        let (kind, searches) = if self.schema == Schema::Listings {
            storefront::generate_searches(mix, search, &part, other_indexes, random)
        } else {
            let (kind, search) = generate_search(mix, search, &part, random);
            (kind, vec![search])
        };
        Request { kind, schema: self.schema, searches }
    }
}

fn generate_search(
    mix: Mix,
    mut search: Search,
    part: &Part,
    random: &mut Random,
) -> (QueryKind, Search) {
    search.is_projected = random.sample_percent(50);
    let percentile = match mix {
        Mix::All => random.sample_below(100),
        Mix::Browsing => random.choose_item(&[80, 80, 80, 80, 95]),
    };
    let (kind, query) = match percentile {
        0..15 => (QueryKind::PartNumber, sample_part_number(part, random)),
        15..22 => {
            let length = 4 + random.sample_below(part.part_number.len() as u64 - 4) as usize;
            (QueryKind::PartialNumber, part.part_number[..length].to_owned())
        }
        22..25 => {
            search.source_id = None;
            (QueryKind::UnknownNumber, generate_part_number(random))
        }
        25..50 => {
            if random.sample_percent(33) {
                search.highlighting = Highlighting::Name;
            }
            (QueryKind::Prefix, sample_prefix(&generate_text(part, random), random))
        }
        50..65 => {
            search.filter.vehicle = Some(sample_vehicle(part, random));
            let is_category = random.sample_percent(50);
            let text = if is_category { part.category.into() } else { generate_text(part, random) };
            (QueryKind::VehicleFilter, text)
        }
        65..73 => (QueryKind::Typo, insert_typo(&generate_text(part, random), random)),
        73..80 => {
            search.facets = vec!["brand", "category"];
            (QueryKind::Facets, generate_text(part, random))
        }
        80..95 => {
            search.filter.vehicle = Some(sample_vehicle(part, random));
            if random.sample_percent(40) {
                search.filter.categories =
                    sample_list(part.category, 3, random, |random| random.choose_item(&PART_TYPES));
            }
            search.facets = vec!["brand", "category"];
            search.facets.extend(random.sample_percent(50).then_some("position"));
            add_page_options(&mut search, part, random);
            (QueryKind::VehiclePage, String::new())
        }
        _ => {
            search.filter.categories = vec![part.category];
            search.facets = vec!["brand", "position"];
            search.facets.extend(random.sample_percent(50).then_some("category"));
            add_page_options(&mut search, part, random);
            (QueryKind::CategoryPage, String::new())
        }
    };
    (kind, Search { query, ..search })
}

fn add_page_options(search: &mut Search, part: &Part, random: &mut Random) {
    add_refinements(&mut search.filter, part, random);
    search.filter.is_in_stock = random.sample_percent(65);
    search.price_sort = Some(sample_direction(random));
    search.offset = sample_offset(random);
}

/// Adds conditions on price, brand and position that `part` satisfies.
pub(super) fn add_refinements(filter: &mut Filter, part: &Part, random: &mut Random) {
    if random.sample_percent(70) {
        let price = part.price_cents / 100;
        let low = if random.sample_percent(30) { 0 } else { random.sample_below(price) };
        filter.price_range = Some((low, price + 1 + random.sample_below(3 * price)));
    }
    if random.sample_percent(30) {
        filter.brands = sample_list(part.brand, 5, random, |random| {
            &BRANDS[random.sample_zipf(BRANDS.len() as u64) as usize]
        });
    }
    if random.sample_percent(15) {
        filter.positions =
            sample_list(part.position, 3, random, |random| random.choose_item(&POSITIONS));
    }
}

fn sample_list(
    first: &'static str,
    max_length: u64,
    random: &mut Random,
    sample_value: impl Fn(&mut Random) -> &'static str,
) -> Vec<&'static str> {
    let others = (0..random.sample_below(max_length)).map(|_| sample_value(random));
    std::iter::once(first).chain(others).collect()
}

pub(super) fn sample_direction(random: &mut Random) -> Direction {
    if random.sample_percent(25) { Direction::Descending } else { Direction::Ascending }
}

pub(super) fn sample_offset(random: &mut Random) -> usize {
    if random.sample_percent(80) { 0 } else { PAGE_SIZE * (1 + random.sample_zipf(49) as usize) }
}

pub(super) fn sample_vehicle(part: &Part, random: &mut Random) -> Vehicle {
    random.choose_item(&Vec::from_iter(part.iterate_vehicles()))
}

/// The part's own number or one of its cross-references.
pub(super) fn sample_part_number(part: &Part, random: &mut Random) -> String {
    part.cross_references.get(random.sample_below(6) as usize).unwrap_or(&part.part_number).clone()
}
