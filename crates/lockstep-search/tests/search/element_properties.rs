//! Element conditions on dotted keys and on objects without columns, compared with a brute-force
//! model under several settings and both analyzers.

use itertools::{Itertools, iproduct};
use lockstep_bench::workload::Random;
use lockstep_index::filter::check_deletion_filter;
use lockstep_index::strip_parent_path;
use lockstep_types::{IndexOperation, WriteMethod};
use serde_json::{Value, json};

use crate::client::{INDEX_UID, get_ids};
use crate::column_model::{find_members, flatten_arrays};
use crate::harness::TestEngine;

const DOCUMENT_COUNT: u64 = 60;
const LEAF_PATHS: [&str; 6] = ["a.x", "a.y", "a.a.x", "a.a.y", "a.a.a.x", "a.a.a.y"];

enum Expression {
    Equals(&'static str, u64),
    Not(Box<Self>),
    And(Box<[Self; 2]>),
    Elements(&'static str, Box<Self>),
}

impl Expression {
    /// `depth` is the number of objects that may lie below the current one.
    fn generate(random: &mut Random, depth: usize, size: u32) -> Self {
        match random.sample_below(if size == 0 { 1 } else { 6 }) {
            1 | 2 => Self::Not(Self::generate(random, depth, size - 1).into()),
            3 => Self::And([0; 2].map(|_| Self::generate(random, depth, size - 1)).into()),
            4.. if depth > 0 => Self::generate_elements(random, depth),
            _ => {
                let path = random.choose_item(&["x", "y", "a.x"][..2 + depth.min(1)]);
                Self::Equals(path, random.sample_below(2))
            }
        }
    }

    fn generate_elements(random: &mut Random, depth: usize) -> Self {
        let index = usize::from(depth > 1 && random.sample_percent(30));
        Self::Elements(["a", "a.a"][index], Self::generate(random, depth - 1 - index, 3).into())
    }

    fn format_text(&self) -> String {
        match self {
            Self::Equals(path, value) => format!("{path} = {value}"),
            Self::Not(operand) => format!("NOT ({})", operand.format_text()),
            Self::And(operands) => operands.iter().map(Self::format_text).join(" AND "),
            Self::Elements(path, inner) => format!("{path}.{{{}}}", inner.format_text()),
        }
    }

    fn has_named_attribute(&self, object: &Value, prefix: &str) -> bool {
        match self {
            Self::Equals(path, _) => !find_members(object, &format!("{prefix}{path}")).is_empty(),
            Self::Not(operand) => operand.has_named_attribute(object, prefix),
            Self::And(operands) => operands.iter().any(|it| it.has_named_attribute(object, prefix)),
            Self::Elements(path, it) => it.has_named_attribute(object, &format!("{prefix}{path}.")),
        }
    }

    fn matches_object(&self, object: &Value) -> bool {
        match self {
            Self::Equals(path, value) => list_numbers(object, path).contains(value),
            Self::Not(operand) => !operand.matches_object(object),
            Self::And(operands) => operands.iter().all(|it| it.matches_object(object)),
            Self::Elements(path, inner) => !inner.select_elements(object, path).is_empty(),
        }
    }

    /// Returns the elements at `path` that satisfy `self`, each as the only content of a copy of
    /// `object`. An element of an outer array stays whole.
    fn select_elements(&self, object: &Value, path: &str) -> Vec<Value> {
        let (mut selected, mut own_members, mut has_array) = (Vec::new(), Vec::new(), false);
        for (key, value) in flatten_objects(object) {
            if let Some(suffix) = strip_parent_path(&key, path) {
                own_members.push(json!({suffix: value}));
            }
            has_array |= has_container(&key, value, path);
            for element in flatten_arrays(value).into_iter().filter(|it| is_element(it)) {
                let is_match = match strip_parent_path(path, &key) {
                    Some(suffix) => !self.select_elements(element, suffix).is_empty(),
                    None => key == path && self.matches_object(element),
                };
                selected.extend(is_match.then(|| json!({&key: element})));
            }
        }
        // A list of one-member objects stands for an object whose keys may repeat.
        let (exists, own) = (!own_members.is_empty(), json!(own_members));
        let requires_attribute = has_array && self.matches_object(&json!({}));
        if exists
            && self.matches_object(&own)
            && (!requires_attribute || self.has_named_attribute(&own, ""))
        {
            selected.push(json!({path: own}));
        }
        selected
    }
}

fn is_element(value: &Value) -> bool {
    value.as_object().is_some_and(|object| !object.is_empty())
}

/// Whether the member `key` of a flattened object has an array, an object or `null` at `path`.
fn has_container(key: &str, value: &Value, path: &str) -> bool {
    match strip_parent_path(path, key) {
        None => key == path && (value.is_array() || value.is_object() || value.is_null()),
        Some(path) => flatten_objects(value).iter().any(|(key, value)| {
            strip_parent_path(key, path).is_some() || has_container(key, value, path)
        }),
    }
}

/// Returns the members of `object`, with dotted keys in place of the objects outside arrays.
fn flatten_objects(object: &Value) -> Vec<(String, &Value)> {
    let members = flatten_arrays(object).into_iter().filter_map(Value::as_object).flatten();
    let lists = members.map(|(key, value)| match is_element(value) {
        true => {
            flatten_objects(value).into_iter().map(|it| (format!("{key}.{}", it.0), it.1)).collect()
        }
        false => vec![(key.clone(), value)],
    });
    lists.concat()
}

fn list_numbers(object: &Value, path: &str) -> Vec<u64> {
    let values = find_members(object, path).into_iter().flat_map(flatten_arrays);
    values.filter_map(Value::as_u64).sorted().dedup().collect()
}

fn generate_object(random: &mut Random, depth: usize) -> Value {
    let mut object = json!({});
    for (key, percent) in [("x", 40), ("y", 40), ("z", 40), ("a.x", 8), ("a.z", 8), ("a.a.y", 5)] {
        if random.sample_percent(percent) {
            object[key] = random.sample_below(2).into();
        }
    }
    for (key, length, percent) in [("a", 1, 70), ("a.a", 2, 12)] {
        if depth >= length && random.sample_percent(percent) {
            object[key] = generate_container(random, depth - length);
        }
    }
    object
}

fn generate_container(random: &mut Random, depth: usize) -> Value {
    match random.sample_below(13) {
        0 => json!(7),
        1 => json!([7]),
        2 => Value::Null,
        3..7 => generate_object(random, depth),
        _ => (0..random.sample_below(4)).map(|_| generate_object(random, depth)).collect(),
    }
}

fn generate_documents(random: &mut Random, ids: impl Iterator<Item = u64>) -> Value {
    let generate_document = |id| {
        let mut document = generate_object(random, 3);
        document["id"] = json!(id);
        document
    };
    ids.map(generate_document).collect()
}

fn fetch_documents(engine: &TestEngine) -> Value {
    engine.run_fetch(json!({"limit": DOCUMENT_COUNT})).unwrap()["results"].take()
}

/// Returns the filter and the ids of its matches.
fn check_random_search(
    engine: &TestEngine,
    documents: &Value,
    random: &mut Random,
) -> (Value, Vec<u64>) {
    let expression = Expression::generate_elements(random, 3);
    let Expression::Elements(parent, inner) = &expression else { unreachable!() };
    let (filter, path) = (json!(expression.format_text()), format!("{parent}.x"));
    let sort = ["asc", "desc"].map(|direction| format!("{path}:{direction}"));
    let body = json!({"filter": filter, "facets": [path], "sort": sort, "limit": DOCUMENT_COUNT});
    let response = engine.run_search(body).unwrap();
    let (ids, mut matches) = (get_ids(&response["hits"]), Vec::new());
    for document in documents.as_array().unwrap() {
        let (id, elements) =
            (document["id"].as_u64().unwrap(), inner.select_elements(document, parent));
        assert_eq!(ids.contains(&id), !elements.is_empty(), "{filter} on {document}");
        matches.extend(ids.contains(&id).then(|| (id, list_numbers(&json!(elements), &path))));
    }
    let counts = matches.iter().flat_map(|(_, values)| values).counts();
    assert_eq!(response["facetDistribution"][&path], json!(counts), "{filter}");
    matches
        .sort_by_key(|(_, it)| (it.is_empty(), it.first().copied(), it.last().map(|last| !last)));
    assert_eq!(ids, matches.iter().map(|it| it.0).collect_vec(), "{filter}");
    (filter, ids)
}

#[test]
fn element_conditions_match_the_model() {
    let rules = [
        json!(["a"]),
        json!(LEAF_PATHS),
        json!([{"attributePatterns": ["*.x", "*.y"]}]),
        json!([{"attributePatterns": ["a.*"]}]),
    ];
    for (seed, rule) in iproduct!(0..6, &rules) {
        println!("seed {seed}, {rule}");
        let random = &mut Random::from_key(&[seed]);
        let settings = json!({
            "filterableAttributes": rule,
            "sortableAttributes": ["a.x", "a.a.x"],
            "searchableAttributes": ["name"],
        });
        let documents = generate_documents(random, 0..DOCUMENT_COUNT);
        let engine = TestEngine::with_index(settings, documents);
        for _ in 0..20 {
            let documents = fetch_documents(&engine);
            (0..15).for_each(|_| _ = check_random_search(&engine, &documents, random));
            let ids =
                (random.sample_below(10)..DOCUMENT_COUNT).step_by(random.choose_item(&[2, 9, 60]));
            match random.sample_below(8) {
                0 => {
                    let (filter, ids) = check_random_search(&engine, &documents, random);
                    if check_deletion_filter(
                        engine.get_version().get_index(INDEX_UID).unwrap(),
                        &filter,
                    )
                    .is_ok()
                    {
                        let operation = IndexOperation::DeleteDocumentsByFilter {
                            index_uid: INDEX_UID.into(),
                            version: None,
                        };
                        engine.apply_task(operation, filter.to_string());
                        let expected =
                            get_ids(&documents).into_iter().filter(|id| !ids.contains(id));
                        assert_eq!(get_ids(&fetch_documents(&engine)), expected.collect_vec());
                    }
                }
                1..4 => {
                    let patches = Value::from_iter(
                        ids.map(|id| json!({"id": id, "a": generate_container(random, 2)})),
                    );
                    engine.write_documents(INDEX_UID, WriteMethod::Update, patches.to_string());
                }
                _ => {
                    let documents = generate_documents(random, ids).to_string();
                    engine.write_documents(INDEX_UID, WriteMethod::Replace, documents);
                }
            }
        }
    }
}

fn matches_document(mut document: Value, filter: &str) -> bool {
    document["id"] = json!(1);
    let settings = json!({"filterableAttributes": ["a"]});
    let engine = TestEngine::with_index(settings, json!([document]));
    get_ids(&engine.run_search(json!({"filter": filter})).unwrap()["hits"]) == [1]
}

#[test]
fn dotted_keys_beside_null_match_as_beside_an_empty_array() {
    for value in [json!([]), Value::Null] {
        let document = json!({"a": value, "a.count": 0});
        assert!(matches_document(document.clone(), "a.{count = 0}"));
        assert!(!matches_document(document, "a.{make != Ford}"), "{value}");
    }
}

#[test]
fn dotted_keys_form_an_element_within_other_dotted_keys_beside_an_array() {
    for path in ["a.b.c", "a.b.c.d"] {
        let document = json!({"a": [{"x": 1}], path: [{"x": 1}], format!("{path}.count"): 1});
        let filter = format!("{path}.{{count = 1}}");
        let nested_filter = format!("a.{{{}}}", &filter[2..]);
        assert!(matches_document(document.clone(), &filter));
        assert!(matches_document(document, &nested_filter), "no element at {path}");
    }
}

/// A copy of the inner elements in each outer one would take 2^40 tables.
#[test]
fn dotted_keys_beside_arrays_form_an_element_at_each_of_40_levels() {
    let format_path = |depth| vec!["a"; depth].join(".");
    let mut document =
        Value::from_iter((1..=40).map(|depth| (format_path(depth), json!([{"x": depth}]))));
    document[format_path(40) + ".count"] = json!(1);
    let cases = [("count = 1", true), ("x = 40", true), ("count = 1 AND x = 40", false)];
    for (step, (condition, expected)) in iproduct!([2, 20], cases) {
        let filter = (0..40 / step)
            .fold(condition.to_owned(), |inner, _| format!("{}.{{{inner}}}", format_path(step)));
        assert_eq!(matches_document(document.clone(), &filter), expected, "{filter}");
    }
}
