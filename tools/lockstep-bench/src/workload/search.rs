//! Searches, and their requests in the Meilisearch API.

use serde_json::{Value, json};

use super::{Catalog, Part, Schema, Vehicle};

pub const PAGE_SIZE: usize = 20;
pub const RETRIEVED_ATTRIBUTES: [&str; 5] = ["id", "partNumber", "name", "price", "stock"];
pub const STOREFRONT_TAGS: [&str; 2] = ["__ais-highlight__", "__/ais-highlight__"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, strum::IntoStaticStr)]
#[strum(serialize_all = "kebab-case")]
pub enum QueryKind {
    PartNumber,
    PartialNumber,
    UnknownNumber,
    Prefix,
    VehicleFilter,
    Typo,
    Facets,
    VehiclePage,
    CategoryPage,
    Keystroke,
    Refinement,
    Lookup,
}

/// Conditions that must all hold. An empty list is no condition.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Filter {
    pub vehicle: Option<Vehicle>,
    pub categories: Vec<&'static str>,
    pub category_group: Option<&'static str>,
    pub brands: Vec<&'static str>,
    pub positions: Vec<&'static str>,
    /// Inclusive, in whole currency units.
    pub price_range: Option<(u64, u64)>,
    pub is_in_stock: bool,
    /// Applied by a tenant token, not by the request.
    pub hidden_channel: Option<u64>,
}

impl Filter {
    pub fn matches(&self, part: &Part) -> bool {
        let allows = |values: &[&str], value| values.is_empty() || values.contains(&value);
        allows(&self.categories, part.category)
            && allows(&self.brands, part.brand)
            && allows(&self.positions, part.position)
            && self.category_group.is_none_or(|group| group == part.category_group)
            && self
                .price_range
                .is_none_or(|(low, high)| (low * 100..=high * 100).contains(&part.price_cents))
            && (!self.is_in_stock || part.stock > 0)
            && self.hidden_channel != Some(part.channel)
            && self.vehicle.is_none_or(|vehicle| part.iterate_vehicles().any(|v| v == vehicle))
    }

    fn format_expression(&self, schema: Schema) -> String {
        let format_vehicle = |vehicle: Vehicle| match (schema, vehicle.get_names(), vehicle.year) {
            (Schema::Reference, ..) => format!("vehicles = {}", vehicle.get_id()),
            (_, (make, model), year) => format!(
                "fits.{{make = {make} AND model = {model} AND yearFrom <= {year} AND yearTo >= {year}}}"
            ),
        };
        let format_list = |attribute, values: &[&str]| match values {
            [] => None,
            [value] => Some(format!("{attribute} = '{value}'")),
            _ => Some(format!("{attribute} IN {values:?}")),
        };
        let conditions = [
            self.vehicle.map(format_vehicle),
            format_list("category", &self.categories),
            format_list("brand", &self.brands),
            format_list("position", &self.positions),
            self.price_range.map(|(low, high)| format!("price {low} TO {high}")),
            self.is_in_stock.then(|| "stock > 0".to_owned()),
        ];
        Vec::from_iter(conditions.into_iter().flatten()).join(" AND ")
    }

    /// The nested arrays that instant-meilisearch sends.
    fn build_storefront_arrays(&self) -> Vec<Value> {
        let format_equality = |attribute, value: &str| format!(r#""{attribute}"="{value}""#);
        let mut conditions = Vec::<Value>::new();
        conditions.extend(self.vehicle.map(|v| format_equality("fitKeys", &v.format_key()).into()));
        if let Some((low, high)) = self.price_range {
            conditions.push(format!(r#""price">={low}"#).into());
            conditions.push(format!(r#""price"<={high}"#).into());
        }
        for (attribute, values) in [("brand", &self.brands), ("position", &self.positions)] {
            if !values.is_empty() {
                conditions.push(values.iter().map(|v| format_equality(attribute, v)).collect());
            }
        }
        conditions.extend(self.category_group.map(|group| match self.categories.first() {
            Some(category) => {
                json!([format_equality("categories.lvl1", &format!("{group} > {category}"))])
            }
            None => format_equality("categories.lvl0", group).into(),
        }));
        conditions
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Ascending,
    Descending,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Highlighting {
    #[default]
    None,
    Name,
    /// Every attribute, with the tags and the numbered pages of InstantSearch.
    Storefront,
}

#[derive(Clone, Debug, Default)]
pub struct Search {
    pub index: u64,
    pub query: String,
    pub filter: Filter,
    pub facets: Vec<&'static str>,
    pub price_sort: Option<Direction>,
    pub offset: usize,
    pub limit: usize,
    pub highlighting: Highlighting,
    /// Retrieves only [`RETRIEVED_ATTRIBUTES`].
    pub is_projected: bool,
    /// A part whose text matches the query.
    pub source_id: Option<u64>,
    /// Applied by a tenant token, not by the request.
    pub price_list: Option<u64>,
}

impl Search {
    pub fn build_body(&self, schema: Schema) -> Value {
        let mut body = json!({"q": self.query});
        if self.highlighting == Highlighting::Storefront {
            let conditions = self.filter.build_storefront_arrays();
            if !conditions.is_empty() {
                body["filter"] = conditions.into();
            }
            body["attributesToHighlight"] = json!(["*"]);
            body["highlightPreTag"] = STOREFRONT_TAGS[0].into();
            body["highlightPostTag"] = STOREFRONT_TAGS[1].into();
            body["hitsPerPage"] = self.limit.into();
            body["page"] = (1 + self.offset / PAGE_SIZE).into();
        } else {
            let expression = self.filter.format_expression(schema);
            if !expression.is_empty() {
                body["filter"] = expression.into();
            }
            body["limit"] = self.limit.into();
            if self.offset > 0 {
                body["offset"] = self.offset.into();
            }
        }
        if self.highlighting == Highlighting::Name {
            body["attributesToHighlight"] = json!(["name"]);
        }
        if self.is_projected {
            body["attributesToRetrieve"] = json!(RETRIEVED_ATTRIBUTES);
        }
        if !self.facets.is_empty() {
            body["facets"] = json!(self.facets);
        }
        match self.price_sort {
            Some(Direction::Ascending) => body["sort"] = json!(["price:asc"]),
            Some(Direction::Descending) => body["sort"] = json!(["price:desc"]),
            None => {}
        }
        body
    }
}

/// One HTTP request, which counts as one search.
#[derive(Clone, Debug)]
pub struct Request {
    pub kind: QueryKind,
    pub schema: Schema,
    pub searches: Vec<Search>,
}

impl Request {
    pub fn is_multi_search(&self) -> bool {
        self.schema == Schema::Listings
    }

    /// The channel that the request's tenant token hides, if it uses one.
    pub fn get_hidden_channel(&self) -> Option<u64> {
        self.searches[0].filter.hidden_channel
    }

    pub fn build_body(&self) -> Value {
        if !self.is_multi_search() {
            return self.searches[0].build_body(self.schema);
        }
        let build_query = |search: &Search| {
            let mut body = search.build_body(self.schema);
            body["indexUid"] = Catalog::get_index_uid(search.index).into();
            body
        };
        json!({"queries": self.searches.iter().map(build_query).collect::<Value>()})
    }
}
