//! One part, and its JSON in each schema.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::vocabulary::{MAKES, MODELS};

pub(super) const FIRST_YEAR: u32 = 1996;
const YEAR_COUNT: u32 = 32;
/// Inverses modulo 2^32.
const ID_MULTIPLIERS: [u32; 2] = [0x9e37_79b1, 0x0e8b_2f51];

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
pub enum Schema {
    /// Parts of about 500 bytes, with a list of vehicle ids.
    Reference,
    /// The same parts with fitment objects, for element filters.
    Fitment,
    /// Listings of about 1 KB with long titles, a category hierarchy and fitment.
    Listings,
}

/// Maps the consecutive ids of the workload to the ids in documents, which have no order.
pub fn encode_id(id: u64) -> u64 {
    (id as u32).wrapping_mul(ID_MULTIPLIERS[0]).into()
}

pub fn decode_id(document_id: u64) -> u64 {
    (document_id as u32).wrapping_mul(ID_MULTIPLIERS[1]).into()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Vehicle {
    /// An index into `MODELS`.
    pub model: u32,
    pub year: u32,
}

impl Vehicle {
    pub fn get_id(self) -> u32 {
        self.model * YEAR_COUNT + self.year - FIRST_YEAR
    }

    /// Returns the make and the model.
    pub fn get_names(self) -> (&'static str, &'static str) {
        (MAKES[self.model as usize % MAKES.len()], &MODELS[self.model as usize])
    }

    pub fn format_key(self) -> String {
        let (make, model) = self.get_names();
        format!("{}_{make}_{model}", self.year)
    }
}

/// One model in a range of years.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fit {
    pub model: u32,
    pub year_from: u32,
    pub year_to: u32,
}

impl Fit {
    pub fn iterate_vehicles(self) -> impl Iterator<Item = Vehicle> {
        (self.year_from..=self.year_to).map(move |year| Vehicle { model: self.model, year })
    }

    pub fn get_names(self) -> (&'static str, &'static str) {
        Vehicle { model: self.model, year: self.year_from }.get_names()
    }
}

impl fmt::Display for Fit {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (make, model) = self.get_names();
        write!(formatter, "{}-{} {make} {model}", self.year_from, self.year_to)
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Part {
    /// The document has `encode_id(id)`.
    pub id: u64,
    pub part_number: String,
    pub cross_references: Vec<String>,
    /// The title of a listing.
    pub name: String,
    pub brand: &'static str,
    pub category: &'static str,
    pub category_group: &'static str,
    pub position: &'static str,
    /// The sales channel of a listing, by which tenant tokens filter.
    pub channel: u64,
    pub description: String,
    pub fits: Vec<Fit>,
    pub price_cents: u64,
    pub stock: u64,
}

fn push_all(output: &mut Vec<u8>, pieces: &[&str]) {
    for piece in pieces {
        output.extend_from_slice(piece.as_bytes());
    }
}

fn push_number(output: &mut Vec<u8>, prefix: &str, number: impl itoa::Integer) {
    push_all(output, &[prefix, itoa::Buffer::new().format(number)]);
}

fn push_array<T>(
    output: &mut Vec<u8>,
    name: &str,
    elements: impl IntoIterator<Item = T>,
    push_element: impl Fn(&mut Vec<u8>, T),
) {
    push_all(output, &[",\"", name, "\":["]);
    for (position, element) in elements.into_iter().enumerate() {
        if position > 0 {
            output.push(b',');
        }
        push_element(output, element);
    }
    output.push(b']');
}

fn push_fit(output: &mut Vec<u8>, fit: &Fit) {
    let (make, model) = fit.get_names();
    push_all(output, &[r#"{"make":""#, make, r#"","model":""#, model]);
    push_number(output, r#"","yearFrom":"#, fit.year_from);
    push_number(output, r#","yearTo":"#, fit.year_to);
    output.push(b'}');
}

impl Part {
    pub fn iterate_vehicles(&self) -> impl Iterator<Item = Vehicle> {
        self.fits.iter().flat_map(|fit| fit.iterate_vehicles())
    }

    pub fn format_category_path(&self) -> String {
        format!("{} > {}", self.category_group, self.category)
    }

    /// Appends the document as JSON. Generated text needs no escaping.
    pub fn write_json(&self, schema: Schema, output: &mut Vec<u8>) {
        self.write_id(output);
        self.write_text(schema, output);
        self.write_price(output);
    }

    /// Appends the members between `id` and `price`, each after a comma.
    pub fn write_text(&self, schema: Schema, output: &mut Vec<u8>) {
        let push_string = |output: &mut Vec<u8>, name: &str, value: &str| {
            push_all(output, &[",\"", name, "\":\"", value, "\""]);
        };
        push_string(output, "partNumber", &self.part_number);
        push_array(output, "crossReferences", &self.cross_references, |output, reference| {
            push_all(output, &["\"", reference, "\""]);
        });
        push_string(output, if schema == Schema::Listings { "title" } else { "name" }, &self.name);
        push_string(output, "brand", self.brand);
        push_string(output, "category", self.category);
        push_string(output, "position", self.position);
        push_string(output, "description", &self.description);
        if schema == Schema::Reference {
            return push_array(output, "vehicles", self.iterate_vehicles(), |output, vehicle| {
                push_number(output, "", vehicle.get_id());
            });
        }
        push_array(output, "fits", &self.fits, push_fit);
        if schema == Schema::Listings {
            push_array(output, "fitKeys", self.iterate_vehicles(), |output, vehicle| {
                push_all(output, &["\"", &vehicle.format_key(), "\""]);
            });
            push_all(output, &[r#","categories":{"lvl0":""#, self.category_group]);
            push_all(output, &[r#"","lvl1":""#, &self.format_category_path(), "\"}"]);
            let image = format!("https://img.example.com/{:08x}.jpg", encode_id(self.id + 1));
            push_string(output, "image", &image);
            push_number(output, r#","channel":"#, self.channel);
        }
    }

    pub(super) fn write_id(&self, output: &mut Vec<u8>) {
        push_number(output, r#"{"id":"#, encode_id(self.id));
    }

    pub(super) fn write_price(&self, output: &mut Vec<u8>) {
        push_number(output, r#","price":"#, self.price_cents / 100);
        push_all(output, &[".", &itoa::Buffer::new().format(100 + self.price_cents % 100)[1..]]);
        push_number(output, r#","stock":"#, self.stock);
        output.push(b'}');
    }

    /// The values of the attributes that every settings profile searches.
    pub fn get_searchable_values(&self) -> impl Iterator<Item = &str> {
        [&*self.name, self.brand, self.category, &self.part_number, &self.description]
            .into_iter()
            .chain(self.cross_references.iter().map(String::as_str))
    }
}
