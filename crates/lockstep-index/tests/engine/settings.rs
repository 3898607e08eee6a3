//! Parsing, validation and merging of settings.

use lockstep_index::{Settings, SettingsPatch};
use lockstep_types::ApiError;
use serde_json::{Value, json};

fn apply_patch(settings: &Settings, patch: Value) -> Result<Settings, ApiError> {
    SettingsPatch::parse(patch.to_string().as_bytes())?.apply_to(settings)
}

#[test]
fn nested_settings_merge_and_null_resets() {
    let first = json!({
        "typoTolerance": { "enabled": false, "minWordSizeForTypos": { "oneTypo": 2, "twoTypos": 12 } },
        "faceting": { "sortFacetValuesBy": { "brand": "count" } },
        "synonyms": { "rotor": ["disc"] },
        "searchableAttributes": ["name", "sku", "name"],
        "displayedAttributes": ["name", "*"],
    });
    let second = json!({
        "typoTolerance": { "enabled": null, "minWordSizeForTypos": { "oneTypo": 10 } },
        "synonyms": { "tyre": ["tire"] },
    });
    let settings = apply_patch(&apply_patch(&Settings::default(), first).unwrap(), second).unwrap();
    let json = settings.to_json();
    assert_eq!(json["typoTolerance"]["enabled"], true);
    assert_eq!(
        json["typoTolerance"]["minWordSizeForTypos"],
        json!({ "oneTypo": 10, "twoTypos": 12 })
    );
    assert_eq!(json["faceting"]["sortFacetValuesBy"], json!({ "*": "alpha", "brand": "count" }));
    assert_eq!(json["synonyms"], json!({ "tyre": ["tire"] }));
    assert_eq!(json["searchableAttributes"], json!(["name", "sku"]));
    assert_eq!(json["displayedAttributes"], json!(["*"]));
    assert_eq!(json.get("partNumberAttributes"), None);

    assert_eq!(apply_patch(&Settings::default(), json).unwrap(), settings);
    assert_eq!(SettingsPatch::reset_all().apply_to(&settings).unwrap(), Settings::default());
    assert!(
        apply_patch(
            &settings,
            json!({ "typoTolerance": { "minWordSizeForTypos": { "twoTypos": 9 } } })
        )
        .is_err()
    );
}

#[test]
fn invalid_and_unsupported_settings_are_refused() {
    for (patch, expected_code) in [
        (json!([]), "bad_request"),
        (json!({ "stopwords": [] }), "bad_request"),
        (json!({ "stopWords": "the" }), "invalid_settings_stop_words"),
        (json!({ "rankingRules": ["price"] }), "invalid_settings_ranking_rules"),
        (
            json!({ "rankingRules": ["attribute", "wordPosition"] }),
            "invalid_settings_ranking_rules",
        ),
        (json!({ "typoTolerance": { "enable": true } }), "invalid_settings_typo_tolerance"),
        (json!({ "typoTolerance": [false] }), "invalid_settings_typo_tolerance"),
        (json!({ "pagination": { "maxTotalHits": 0 } }), "invalid_settings_pagination"),
        (
            json!({ "filterableAttributes": [{ "features": {} }] }),
            "invalid_settings_filterable_attributes",
        ),
        (json!({ "sortableAttributes": ["_geo"] }), "feature_not_supported"),
        (
            json!({ "embedders": { "default": { "source": "userProvided" } } }),
            "feature_not_supported",
        ),
    ] {
        assert_eq!(
            SettingsPatch::from_json(patch.clone()).unwrap_err().code.as_str(),
            expected_code,
            "{patch}"
        );
    }
}

#[test]
fn the_canonical_encoding_has_only_values_that_differ_from_their_defaults() {
    assert_eq!(Settings::default().encode_canonically(), b"{}");
    let patch = json!({
        "versionAttribute": "updatedAt",
        "typoTolerance": { "enabled": true, "minWordSizeForTypos": { "oneTypo": 4 } },
        "localizedAttributes": [],
    });
    let encoding = apply_patch(&Settings::default(), patch).unwrap().encode_canonically();
    assert_eq!(
        String::from_utf8(encoding).unwrap(),
        r#"{"typoTolerance":{"minWordSizeForTypos":{"oneTypo":4}},"versionAttribute":"updatedAt"}"#
    );
}

#[test]
fn the_first_matching_localized_rule_selects_the_languages() {
    let rules = json!([
        { "attributePatterns": ["*_de"], "locales": ["de"] },
        { "attributePatterns": ["name*"], "locales": ["eng", "fr"] },
    ]);
    let settings = apply_patch(&Settings::default(), json!({ "localizedAttributes": rules }));
    let settings = settings.unwrap();
    assert_eq!(settings.get_setting("localizedAttributes"), rules);
    let get_codes =
        |path| Vec::from_iter(settings.get_locales(path).iter().map(|locale| locale.get_code()));
    assert_eq!(
        ["name_de", "text_de.short", "name", "sku"].map(get_codes),
        [vec!["deu"], vec!["deu"], vec!["eng", "fra"], vec![]]
    );
    let patch = json!({ "localizedAttributes": [{ "attributePatterns": [], "locales": ["xx"] }] });
    let error = SettingsPatch::from_json(patch).unwrap_err();
    assert_eq!(error.code.as_str(), "invalid_settings_localized_attributes");
}

#[test]
fn a_synonym_without_a_word_is_refused() {
    let check_patch =
        |patch| SettingsPatch::from_json(patch).unwrap().check_synonyms(&Settings::default());
    let error = check_patch(json!({ "synonyms": { "plus": ["+"] } })).unwrap_err();
    assert_eq!(error.code.as_str(), "invalid_settings_synonyms");
    assert_eq!(check_patch(json!({ "synonyms": { "plus": ["+"] }, "dictionary": ["+"] })), Ok(()));
}

#[test]
fn stored_settings_with_an_unmatchable_synonym_are_a_valid_patch() {
    let parse_patch = |json| SettingsPatch::from_json(json).unwrap();
    let default = Settings::default();
    let stop_word =
        parse_patch(json!({"synonyms": {"for": ["fits"], "fits": ["for"]}, "stopWords": ["for"]}));
    assert_eq!(stop_word.check_synonyms(&stop_word.apply_to(&default).unwrap()), Ok(()));

    let symbol = parse_patch(json!({"synonyms": {"plus": ["+"]}}));
    let stored = symbol.apply_to(&default).unwrap();
    assert_eq!(symbol.check_synonyms(&stored), Ok(()));
    assert!(
        parse_patch(json!({"synonyms": {"plus": ["+", "&"]}})).check_synonyms(&stored).is_err()
    );
}

#[test]
fn a_stop_word_is_refused_as_a_new_synonym() {
    let stored = json!({"stopWords": ["at", "in"], "synonyms": {"at": ["gear"], "auto": ["at"]}});
    let stored = apply_patch(&Settings::default(), stored).unwrap();
    for (synonyms, is_valid) in [
        (json!({"inch": ["in"]}), false),
        (json!({"automatic": ["at"]}), false),
        (json!({"in": ["inch"]}), false),
        (json!({"at": ["gear"], "auto": ["at", "at gear"]}), true),
    ] {
        let patch = SettingsPatch::from_json(json!({"synonyms": synonyms})).unwrap();
        assert_eq!(patch.check_synonyms(&stored).is_ok(), is_valid, "{synonyms}");
    }
}
