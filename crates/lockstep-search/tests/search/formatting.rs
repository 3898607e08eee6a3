//! Attribute selection, highlighting, cropping and match positions.

use serde_json::{Value, json};

use crate::harness::TestEngine;

fn get_first_hit(body: Value) -> Value {
    let document = json!({
        "id": 7,
        "name": "Brake \"pad\" für Škoda",
        "cost": "brake 12",
        "offers": [{"shop": "Brake World", "margin": 3}, {"margin": 4}, 5],
        "sizes": [[1, "brake"], null, true],
        "text": "One two three four. Five six seven brake eight nine ten eleven twelve",
    });
    let settings = json!({"displayedAttributes": ["id", "name", "offers.shop", "sizes", "text"]});
    TestEngine::with_index(settings, json!([document])).run_search(body).unwrap()["hits"][0].take()
}

#[test]
fn hidden_attributes_appear_nowhere() {
    let hit = get_first_hit(json!({"attributesToRetrieve": ["id", "cost", "offers"]}));
    assert_eq!(hit, json!({"id": 7, "offers": [{"shop": "Brake World"}]}));
    let hit = get_first_hit(json!({
        "q": "brake", "attributesToHighlight": ["*", "cost"], "attributesToCrop": ["offers.margin"],
        "showMatchesPosition": true,
    }));
    assert!(!hit.to_string().contains("cost") && !hit.to_string().contains("margin"), "{hit}");
}

#[test]
fn highlighting_covers_nested_values_prefixes_and_accents() {
    let hit = get_first_hit(json!({
        "q": "brake sko", "attributesToRetrieve": ["id"], "attributesToHighlight": ["name", "sizes"],
        "highlightPreTag": "\"[", "highlightPostTag": "]",
    }));
    let expected = json!({"id": "7", "name": "\"[Brake] \"pad\" für \"[Ško]da", "sizes": [["1", "\"[brake]"], null, true]});
    assert_eq!(hit, json!({"id": 7, "_formatted": expected}));
}

#[test]
fn cropping_centers_on_matches_and_prefers_their_sentence() {
    for (query, attribute, expected) in [
        ("brake", "text:3", "…seven brake eight…"),
        ("brake", "text:9", "…Five six seven brake eight nine ten eleven twelve"),
        ("brake", "text:1", "…brake…"),
        ("", "text:2", "One two…"),
        ("\"six seven brake\"", "text:2", "…six seven…"),
    ] {
        let hit = get_first_hit(json!({"q": query, "attributesToCrop": [attribute]}));
        assert_eq!(hit["_formatted"]["text"], expected, "{query} {attribute}");
    }
}

#[test]
fn match_positions_are_byte_ranges_with_array_indices() {
    let hit = get_first_hit(json!({"q": "skoda world", "showMatchesPosition": true}));
    let expected = json!({"name": [{"start": 17, "length": 6}], "offers.shop": [{"start": 6, "length": 5, "indices": [0]}]});
    assert_eq!(hit["_matchesPosition"], expected);
    assert!(hit.get("_formatted").is_none());
}
