//! The storefront mix. Its multi-searches have the shape of those that instantsearch.js 4.123 sends
//! through instant-meilisearch 0.31, for a page with a search box, hits, pagination, two refinement
//! lists, a hierarchical menu, a price range and a sort selector.

use super::catalog::CHANNEL_COUNT;
use super::mixes::*;
use super::text::sample_prefix;
use super::*;

const LOOKUP_INDEX_COUNT: usize = 8;

/// 55% keystrokes, 15% refined text searches, 15% category pages and 15% lookups.
pub(super) fn generate_searches(
    mix: Mix,
    mut search: Search,
    part: &Part,
    other_indexes: &[u64],
    random: &mut Random,
) -> (QueryKind, Vec<Search>) {
    let kind = match random.sample_below(100) {
        _ if mix == Mix::Browsing => QueryKind::CategoryPage,
        0..55 => QueryKind::Keystroke,
        55..70 => QueryKind::Refinement,
        70..85 => QueryKind::CategoryPage,
        _ => return (QueryKind::Lookup, generate_lookup(search, part, other_indexes, random)),
    };
    search.highlighting = Highlighting::Storefront;
    search.facets = vec!["brand", "categories.lvl0", "position", "price"];
    search.filter.vehicle = random.sample_percent(35).then(|| sample_vehicle(part, random));
    match kind {
        QueryKind::Keystroke => search.query = sample_prefix(&generate_text(part, random), random),
        QueryKind::Refinement => search.query = generate_text(part, random),
        _ => {}
    }
    if kind != QueryKind::Keystroke {
        add_refinements(&mut search.filter, part, random);
        if kind == QueryKind::CategoryPage || random.sample_percent(50) {
            search.filter.category_group = Some(part.category_group);
            search.filter.categories.extend(random.sample_percent(70).then_some(part.category));
            search.facets.insert(2, "categories.lvl1");
        }
        search.price_sort = random.sample_percent(40).then(|| sample_direction(random));
        search.offset = sample_offset(random);
    }
    (kind, add_disjunctive_searches(search))
}

fn generate_text(part: &Part, random: &mut Random) -> String {
    let (fit, Part { brand, category, position, .. }) = (part.fits[0], part);
    let (make, model) = fit.get_names();
    let text = match random.sample_below(6) {
        0 => format!("{make} {model} {category}"),
        1 => format!("{} {make} {model} {category}", fit.year_from),
        2 => format!("{category} {make} {model}"),
        3 => format!("{brand} {category}"),
        4 if *position != "any" => format!("{position} {category} {model}"),
        _ => (*category).to_owned(),
    };
    text.to_ascii_lowercase()
}

/// Follows `search` with one search for each refined facet, which omits that facet's condition.
fn add_disjunctive_searches(search: Search) -> Vec<Search> {
    let filter = &search.filter;
    let mut searches = vec![search.clone()];
    let mut add_search = |facets: &[&'static str], filter| {
        let facets = facets.to_vec();
        searches.push(Search { facets, filter, offset: 0, limit: 0, ..search.clone() });
    };
    if !filter.brands.is_empty() {
        add_search(&["brand"], Filter { brands: Vec::new(), ..filter.clone() });
    }
    if filter.category_group.is_some() {
        add_search(&["categories.lvl0", "categories.lvl1"], filter.clone());
    }
    if !filter.positions.is_empty() {
        add_search(&["position"], Filter { positions: Vec::new(), ..filter.clone() });
    }
    if filter.price_range.is_some() {
        add_search(&["price"], Filter { price_range: None, ..filter.clone() });
    }
    if filter.category_group.is_some() {
        let group_filter = Filter { categories: Vec::new(), ..filter.clone() };
        add_search(&["categories.lvl0"], Filter { category_group: None, ..group_filter.clone() });
        if !filter.categories.is_empty() {
            add_search(&["categories.lvl1"], group_filter);
        }
    }
    searches
}

/// One part number in several indexes, under a tenant token.
fn generate_lookup(
    mut search: Search,
    part: &Part,
    other_indexes: &[u64],
    random: &mut Random,
) -> Vec<Search> {
    search.query = sample_part_number(part, random);
    search.filter.hidden_channel = Some(random.sample_below(CHANNEL_COUNT));
    let others = other_indexes.iter().filter(|index| **index != search.index);
    let others = others.map(|&index| Search { index, source_id: None, ..search.clone() });
    std::iter::once(search.clone()).chain(others).take(LOOKUP_INDEX_COUNT).collect()
}
