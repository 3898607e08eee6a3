//! Parses and evaluates arbitrary filters, and checks that the evaluation strategies agree.
#![no_main]

use std::sync::LazyLock;

use lockstep_fuzz::{FuzzEngine, INDEX_UID};
use lockstep_index::columns::{FieldView, SortDirection, TopSelection};
use lockstep_index::filter::Filter;
use lockstep_types::{DocumentFormat, ErrorCode, WriteMethod};
use serde_json::{Value, json};

static ENGINE: LazyLock<FuzzEngine> = LazyLock::new(|| {
    let engine = FuzzEngine::default();
    assert_eq!(
        engine
            .update_settings(br#"{"searchableAttributes":["x"],"filterableAttributes":["a","b"]}"#)
            .error,
        None
    );
    let values = json!([1, -2.5, "1.0", "007", "É", "ab", "", null, [], [1, "ab", true], {"b": 1}, u64::MAX]);
    for (method, step) in
        [(WriteMethod::Replace, 1), (WriteMethod::Update, 37), (WriteMethod::Update, 500)]
    {
        let generate_document =
            |id: usize| json!({"id": id, "a": values[(id + step) % 12], "b": (id + step) % 100});
        let documents: Value = (0..1100).step_by(step).map(generate_document).collect();
        assert_eq!(
            engine
                .write_documents(method, DocumentFormat::Json, documents.to_string().as_bytes())
                .error,
            None
        );
    }
    engine
});

libfuzzer_sys::fuzz_target!(|text: &str| {
    let json =
        serde_json::from_str(text).ok().filter(Value::is_array).unwrap_or_else(|| text.into());
    let Ok(Some(filter)) = Filter::from_json(&json, ErrorCode::InvalidSearchFilter) else { return };
    let version = ENGINE.engine.get_version().unwrap();
    let index = version.get_index(INDEX_UID).unwrap();
    let _ = filter.validate(index.settings(), ErrorCode::InvalidSearchFilter);
    let negation = Filter::parse(&format!("NOT ({text})"), ErrorCode::InvalidSearchFilter);
    for segment in index.segments() {
        let filter = filter.bind_segment(segment);
        let matches = filter.evaluate();
        assert!(filter.evaluate_prefix(3).iter().take(3).eq(matches.iter().take(3)));
        if let Ok(Some(negation)) = &negation {
            assert_eq!(negation.bind_segment(segment).evaluate().xor(&matches), *segment.live());
        }
        let (field, direction) = (FieldView::new(segment, "b"), SortDirection::Descending);
        if let Some(top) = filter.traverse_top("b", &mut TopSelection::new(1, direction, false)) {
            let get_key = |ordinal| (field.get_sort_key(ordinal, direction), ordinal);
            assert!(top.is_subset(&matches));
            assert_eq!(top.iter().map(get_key).min(), matches.iter().map(get_key).min());
        }
    }
});
