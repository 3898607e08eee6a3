//! Generates valid requests of extreme shapes.

use reqwest::Method;
use serde_json::{Value, json};

use crate::workload::Random;

const INDEX_UIDS: [&str; 3] = ["extreme-a", "extreme-b", "extreme-c"];
const ATTRIBUTES: [&str; 8] =
    ["text", "prices", "prices.p17", "numbers", "tags", "fits.model", "price", "f3"];

pub(super) struct ExtremeRequest {
    pub shape: &'static str,
    pub method: Method,
    pub path: String,
    pub body: Vec<u8>,
}

pub(super) struct Generator {
    pub random: Random,
    /// The largest upload. Other sizes are in proportion.
    pub max_upload_bytes: u64,
}

impl Generator {
    /// Half of the results are within a factor of 2 of `maximum`.
    fn sample_count(&mut self, maximum: u64) -> u64 {
        match self.random.sample_percent(50) {
            true => maximum - self.random.sample_below(maximum / 2),
            false => 1 + self.random.sample_zipf(maximum),
        }
    }

    fn generate_word(&mut self, vocabulary_size: u64) -> String {
        let mut random = Random::from_key(&[self.random.sample_zipf(vocabulary_size)]);
        let length = 1 + random.sample_below(12);
        (0..length).map(|_| char::from(random.choose_item(b"aeioustnrl0123"))).collect()
    }

    fn generate_words(&mut self, count: u64, vocabulary_size: u64) -> Vec<String> {
        (0..count).map(|_| self.generate_word(vocabulary_size)).collect()
    }

    /// Returns the attributes of a document of about `size_bytes`.
    fn generate_attributes(&mut self, shape: &str, size_bytes: u64) -> Value {
        let count = 1 + size_bytes / 16;
        let mut sample_number = || self.random.sample_below(1 << 30);
        match shape {
            "keyed object" => {
                let entries =
                    (0..count.min(60_000)).map(|_| (format!("p{}", sample_number()), 9.5));
                json!({"prices": Value::from_iter(entries)})
            }
            "distinct numbers" => {
                json!({"numbers": Value::from_iter((0..count).map(|_| sample_number()))})
            }
            "many fields" => Value::from_iter((0..count.min(20_000)).map(|n| (format!("f{n}"), n))),
            "long dotted keys" => {
                let fields = (0..1 + count / 64).map(|n| (format!("{}k{n}", "a.".repeat(400)), n));
                json!({"prices": Value::from_iter(fields)})
            }
            "deep nesting" => (0..30).fold(
                json!({"tags": self.generate_words(count, 99)}),
                |inner, _| json!({"fits": [inner]}),
            ),
            "long fitment" => {
                let generate_fit = |_| json!({"model": format!("m{}", sample_number() % 5000), "year": sample_number() % 40});
                json!({"fits": Value::from_iter((0..1 + count / 2).map(generate_fit))})
            }
            "repeated word" => json!({"text": "a aa ".repeat(3 * count as usize)}),
            "distinct words" => json!({"text": self.generate_words(2 * count, 1 << 40).join(" ")}),
            "distinct tags" => json!({"tags": self.generate_words(count, 1 << 40)}),
            "one long word" => json!({"text": "a1".repeat(8 * count as usize)}),
            "unspaced script" => {
                let generate_character = |_| char::from_u32(0x4e00 + sample_number() as u32 % 3000);
                json!({"text": String::from_iter((0..5 * count).filter_map(generate_character))})
            }
            _ => json!({"price": sample_number() % 1000}),
        }
    }

    fn generate_upload(&mut self) -> (&'static str, Vec<u8>) {
        let shape = self.random.choose_item(&[
            "keyed object",
            "distinct numbers",
            "many fields",
            "long dotted keys",
            "deep nesting",
            "long fitment",
            "repeated word",
            "distinct words",
            "distinct tags",
            "one long word",
            "unspaced script",
            "price list",
        ]);
        let upload_bytes = self.sample_count(self.max_upload_bytes);
        let document_bytes = 1 + self.random.sample_zipf(upload_bytes.min(15_000_000));
        let first_id = self.random.sample_zipf(1_000_000);
        let mut body = Vec::new();
        for id in first_id.. {
            let mut document = self.generate_attributes(shape, document_bytes);
            document["id"] = id.into();
            body.push(if id == first_id { b'[' } else { b',' });
            serde_json::to_writer(&mut body, &document).expect("a vector takes every write");
            if body.len() as u64 >= upload_bytes {
                break;
            }
        }
        body.push(b']');
        (shape, body)
    }

    fn generate_settings(&mut self) -> Value {
        let count = self.sample_count(10_000);
        let mut settings = match self.random.sample_below(8) {
            0 => {
                json!({"searchableAttributes": self.random.choose_item(&[&["*"][..], &ATTRIBUTES])})
            }
            1 => {
                let generate_entry =
                    |_| (self.generate_word(1000), json!(self.generate_words(20, 1000)));
                json!({"synonyms": Value::from_iter((0..count).map(generate_entry))})
            }
            2 => json!({"stopWords": self.generate_words(count, 1 << 20)}),
            3 => json!({"dictionary": self.generate_words(count, 1 << 20)}),
            4 => json!({"distinctAttribute": self.random.choose_item(&[None, Some("tags")])}),
            5 => json!({"partNumberAttributes": [self.random.choose_item(&ATTRIBUTES)]}),
            6 => {
                json!({"localizedAttributes": [{"attributePatterns": ["*"], "locales": ["deu", "eng"]}]})
            }
            _ => {
                json!({"pagination": {"maxTotalHits": 1 << 30}, "faceting": {"maxValuesPerFacet": 1 << 30}})
            }
        };
        settings["filterableAttributes"] =
            json!(["text", "prices", "numbers", "tags", "fits", "price", "f3"]);
        settings["sortableAttributes"] = json!(ATTRIBUTES);
        settings
    }

    fn generate_filter(&mut self) -> String {
        let (operator, count) = (self.random.sample_below(7), self.sample_count(2000));
        let list_length = self.sample_count(40_000) / count + 1;
        let separator = self.random.choose_item(&[" OR ", " AND ", " AND NOT "]);
        let generate_condition = |_| {
            let (attribute, word) =
                (self.random.choose_item(&ATTRIBUTES), self.generate_word(1000));
            let number = self.random.sample_zipf(1 << 30);
            match operator {
                0 => format!("{attribute} CONTAINS {word:.2}"),
                1 => format!("{attribute} STARTS WITH {word:.1}"),
                2 => format!(
                    "{attribute} IN [{}]",
                    self.generate_words(list_length, 1 << 20).join(",")
                ),
                3 => format!("{attribute} {number} TO {}", number * 1000),
                4 => format!("fits.{{model != m{} AND year > {}}}", number % 5000, number % 40),
                5 => format!("prices.p{number} EXISTS"),
                _ => format!("{}{attribute} != {word}{}", "NOT (".repeat(8), ")".repeat(8)),
            }
        };
        Vec::from_iter((0..count).map(generate_condition)).join(separator)
    }

    fn generate_search(&mut self, may_have_filter: bool) -> Value {
        let (word_count, limit) = (self.sample_count(64) - 1, self.sample_count(100_000));
        let separator = self.random.choose_item(&[" ", " ", "\" \"", " -"]);
        let mut search = json!({"q": self.generate_words(word_count, 50).join(separator)});
        for (name, value) in [
            ("filter", json!(may_have_filter.then(|| self.generate_filter()))),
            (
                "facets",
                json!([self.random.choose_item(&["*", "prices", "numbers", "tags", "fits.model"])]),
            ),
            ("sort", ATTRIBUTES.iter().map(|attribute| format!("{attribute}:desc")).collect()),
            ("distinct", json!(self.random.choose_item(&ATTRIBUTES))),
            ("attributesToHighlight", json!(["*"])),
            ("attributesToCrop", json!(["*"])),
            ("showMatchesPosition", json!(true)),
            ("showRankingScoreDetails", json!(true)),
            ("matchingStrategy", json!(self.random.choose_item(&["last", "frequency"]))),
            (self.random.choose_item(&["limit", "offset", "hitsPerPage"]), json!(limit)),
        ] {
            if self.random.sample_percent(30) {
                search[name] = value;
            }
        }
        search
    }

    pub fn generate_write(&mut self) -> ExtremeRequest {
        let uid = self.random.choose_item(&INDEX_UIDS);
        let (shape, method, suffix, body) = match self.random.sample_below(100) {
            0..50 => {
                let (shape, body) = self.generate_upload();
                let method =
                    if self.random.sample_percent(50) { Method::POST } else { Method::PUT };
                let path = format!("/indexes/{uid}/documents?primaryKey=id");
                return ExtremeRequest { shape, method, path, body };
            }
            50..72 => ("settings", Method::PATCH, "/settings", self.generate_settings()),
            72..84 => (
                "deletion by filter",
                Method::POST,
                "/documents/delete",
                json!({"filter": self.generate_filter()}),
            ),
            84..90 => {
                let ids = (0..self.sample_count(self.max_upload_bytes / 100)).map(|id| id * 3);
                ("deletion by id", Method::POST, "/documents/delete-batch", ids.collect())
            }
            90..93 => {
                let swap = json!([{"indexes": &INDEX_UIDS[..2]}]);
                return create_request("swap", Method::POST, "/swap-indexes".into(), &swap);
            }
            _ => ("deletion of all documents", Method::DELETE, "/documents", Value::Null),
        };
        create_request(shape, method, format!("/indexes/{uid}{suffix}"), &body)
    }

    pub fn generate_read(&mut self) -> ExtremeRequest {
        let uid = self.random.choose_item(&INDEX_UIDS);
        let (shape, suffix, body) = match self.random.sample_below(10) {
            0..6 => ("search", "/search", self.generate_search(true)),
            6 => {
                let name = self.random.choose_item(&ATTRIBUTES);
                (
                    "facet search",
                    "/facet-search",
                    json!({"facetName": name, "facetQuery": self.generate_word(50)}),
                )
            }
            7 => {
                let body = json!({"filter": self.generate_filter(), "limit": self.sample_count(100_000), "sort": ["numbers:asc"]});
                ("fetch", "/documents/fetch", body)
            }
            _ => {
                let generate_query = |_| {
                    let mut query = self.generate_search(false);
                    query["indexUid"] = uid.into();
                    query
                };
                let body = json!({"queries": Value::from_iter((0..100).map(generate_query))});
                return create_request("multi-search", Method::POST, "/multi-search".into(), &body);
            }
        };
        create_request(shape, Method::POST, format!("/indexes/{uid}{suffix}"), &body)
    }
}

fn create_request(
    shape: &'static str,
    method: Method,
    path: String,
    body: &Value,
) -> ExtremeRequest {
    ExtremeRequest { shape, method, path, body: body.to_string().into_bytes() }
}
