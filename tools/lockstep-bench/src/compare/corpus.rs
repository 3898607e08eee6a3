//! Reads a catalog of any flat schema, and derives settings and searches from its documents.

use std::collections::HashSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde_json::{Map, Value, json};

use crate::workload::{Catalog, Random, Revision, insert_typo};

/// Added to every document, because a catalog may have no valid key of its own.
pub(super) const PRIMARY_KEY: &str = "rowNumber";
/// An attribute is a facet if it has this many documents per distinct value.
const MIN_DOCUMENTS_PER_FACET_VALUE: usize = 10;

pub(super) struct Corpus {
    pub documents: Vec<Value>,
    attributes: Vec<String>,
    text_attributes: Vec<String>,
    facet_attributes: Vec<String>,
}

fn read_documents(path: &Path) -> Result<Vec<Map<String, Value>>> {
    if path.extension().is_none_or(|extension| extension != "csv") {
        return Ok(serde_json::Deserializer::from_slice(&std::fs::read(path)?)
            .into_iter()
            .collect::<Result<_, _>>()?);
    }
    let mut reader = csv::Reader::from_path(path)?;
    let names = reader.headers()?.clone();
    let convert_row = |row: csv::StringRecord| {
        names.iter().map(String::from).zip(row.iter().map(Value::from)).collect()
    };
    reader.records().map(|row| Ok(convert_row(row?))).collect()
}

fn get_elements(value: &Value) -> &[Value] {
    value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice)
}

fn choose_element<'a, T>(elements: &'a [T], random: &mut Random) -> &'a T {
    &elements[random.sample_below(elements.len() as u64) as usize]
}

impl Corpus {
    /// Reads `files`, or generates `catalog` if there are none.
    pub fn load(files: &[PathBuf], catalog: &Catalog) -> Result<Self> {
        let mut rows = Vec::new();
        for path in files {
            rows.extend(
                read_documents(path).with_context(|| format!("cannot read {}", path.display()))?,
            );
        }
        for id in (0..catalog.document_count).take_while(|_| files.is_empty()) {
            let mut json = Vec::new();
            catalog.generate_part(0, id, Revision::default()).write_json(catalog.schema, &mut json);
            rows.push(serde_json::from_slice(&json)?);
        }
        let mut seen = HashSet::new();
        let attributes: Vec<_> =
            rows.iter().flat_map(Map::keys).filter(|name| seen.insert(*name)).cloned().collect();
        let mut documents: Vec<_> = rows.into_iter().map(Value::Object).collect();
        for (number, document) in documents.iter_mut().enumerate() {
            document[PRIMARY_KEY] = number.into();
        }
        let (mut text_attributes, mut facet_attributes) = (Vec::new(), Vec::new());
        for name in &attributes {
            let values: HashSet<_> =
                documents.iter().flat_map(|document| get_elements(&document[name])).collect();
            if values
                .iter()
                .filter_map(|value| value.as_str())
                .any(|text| text.contains(char::is_alphabetic))
            {
                text_attributes.push(name.clone());
            }
            if values.len() * MIN_DOCUMENTS_PER_FACET_VALUE <= documents.len() {
                facet_attributes.push(name.clone());
            }
        }
        ensure!(
            !text_attributes.is_empty() && !facet_attributes.is_empty(),
            "the catalog needs an attribute with text and an attribute with repeated values"
        );
        Ok(Self { documents, attributes, text_attributes, facet_attributes })
    }

    pub fn build_settings(&self) -> Value {
        let filterable: Vec<_> =
            self.attributes.iter().map(String::as_str).chain([PRIMARY_KEY]).collect();
        json!({
            "searchableAttributes": self.text_attributes,
            "filterableAttributes": filterable,
            "sortableAttributes": self.attributes,
        })
    }

    /// Returns the kind and the body of a search.
    pub fn generate_search(&self, random: &mut Random) -> (&'static str, Value) {
        let document = choose_element(&self.documents, random);
        let text = self.sample_text(document, random);
        let mut filter = self.generate_condition(document, random);
        while random.sample_percent(35) {
            filter += random.choose_item(&[" AND ", " OR ", " AND NOT "]);
            filter += &self.generate_condition(document, random);
        }
        let facets = [choose_element(&self.facet_attributes, random)];
        let sort = [format!(
            "{}:{}",
            choose_element(&self.attributes, random),
            random.choose_item(&["asc", "desc"])
        )];
        let prefix: String =
            text.chars().take(1 + random.sample_below(text.len().max(1) as u64) as usize).collect();
        match random.sample_below(100) {
            0..15 => (
                "identifier",
                json!({"q": self.sample_identifier(document, random).unwrap_or(&text)}),
            ),
            15..30 => ("words", json!({"q": text})),
            30..47 => ("prefix", json!({"q": prefix})),
            47..55 => {
                let names = &self.text_attributes;
                (
                    "highlight",
                    json!({"q": prefix, "attributesToRetrieve": [PRIMARY_KEY], "attributesToHighlight": names, "attributesToCrop": names}),
                )
            }
            55..65 => (
                "typo",
                json!({"q": if text.is_ascii() { insert_typo(&text, random) } else { text }}),
            ),
            65..75 => ("text-filter", json!({"q": text, "filter": filter})),
            75..80 => ("text-facets", json!({"q": text, "facets": facets})),
            80..85 => ("text-sort", json!({"q": text, "sort": sort})),
            85..95 => ("filter-facets", json!({"filter": filter, "facets": facets})),
            _ => ("filter-sort", json!({"filter": filter, "sort": sort})),
        }
    }

    fn iterate_texts<'a>(&'a self, document: &'a Value) -> impl Iterator<Item = &'a str> {
        self.text_attributes
            .iter()
            .flat_map(|name| get_elements(&document[name]))
            .filter_map(Value::as_str)
    }

    /// Returns up to four words of `document` in their order, mostly consecutive.
    fn sample_text(&self, document: &Value, random: &mut Random) -> String {
        let words: Vec<_> = self.iterate_texts(document).flat_map(str::split_whitespace).collect();
        let start = random.sample_below(words.len().max(1) as u64) as usize;
        let word_count = 1 + random.sample_below(4) as usize;
        let step = random.choose_item(&[1, 1, 1, 2]);
        words[start..].iter().step_by(step).take(word_count).copied().collect::<Vec<_>>().join(" ")
    }

    /// Returns a word that looks like a part or model number.
    fn sample_identifier<'a>(
        &'a self,
        document: &'a Value,
        random: &mut Random,
    ) -> Option<&'a str> {
        let words = self.iterate_texts(document).flat_map(str::split_whitespace);
        let words: Vec<_> =
            words.filter(|word| word.len() >= 4 && word.contains(char::is_numeric)).collect();
        (!words.is_empty()).then(|| random.choose_item(&words))
    }

    fn generate_condition(&self, document: &Value, random: &mut Random) -> String {
        let names: Vec<_> =
            self.attributes.iter().filter(|name| document.get(name).is_some()).collect();
        let name = if names.is_empty() { PRIMARY_KEY } else { random.choose_item(&names) };
        let other_document = choose_element(&self.documents, random);
        let [value, other] = [document, other_document].map(|document| {
            get_elements(&document[name])
                .iter()
                .find(|value| value.is_string() || value.is_number())
        });
        match (value, other, random.sample_below(10)) {
            (Some(value), Some(other), 0) => format!("{name:?} IN [{value}, {other}]"),
            (Some(value), Some(other), 1) => format!("{name:?} {value} TO {other}"),
            (Some(Value::String(text)), _, 2) => {
                format!("{name:?} STARTS WITH {}", json!(format!("{text:.3}")))
            }
            (Some(value), _, ..9) => {
                format!(
                    "{name:?} {} {value}",
                    random.choose_item(&["=", "=", "=", "!=", "<", "<=", ">", ">="])
                )
            }
            _ => format!(
                "{name:?} {}",
                random.choose_item(&["EXISTS", "NOT EXISTS", "IS NULL", "IS NOT NULL", "IS EMPTY"])
            ),
        }
    }
}
