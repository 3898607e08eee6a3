//! `elementAttributes` and `matchedElements` through HTTP. `lockstep-search` tests their rules.

use anyhow::Result;
use lockstep_verify::Method;
use serde_json::{Value, json};

use crate::support::*;
use crate::tenant_tokens::sign_token;

const SETTING_PATH: &str = "/indexes/parts/settings/element-attributes";
const SEARCH_PATH: &str = "/indexes/parts/search";

#[tokio::test]
async fn a_query_and_a_token_select_elements() -> Result<()> {
    let (_cluster, master) = start_cluster(1, &[]).await?;
    let filterable = json!({"filterableAttributes": ["fits"]});
    master.run_task(Method::PATCH, "/indexes/parts/settings", &filterable).await?;
    let setting =
        json!({"fits": {"queryFields": ["make", "model"], "ranges": {"year": ["from", "to"]}}});
    master.run_task(Method::PUT, SETTING_PATH, &setting).await?;
    let stored = master.send_json(Method::GET, SETTING_PATH, &Value::Null).await?;
    assert_eq!(stored.into_success()?, setting);
    let create_fit =
        |make, model, from| json!({"make": make, "model": model, "from": from, "to": from + 3});
    let [civic, old_civic, focus] =
        [("Honda", "Civic", 2012), ("Honda", "Civic", 2001), ("Ford", "Focus", 2013)]
            .map(|(make, model, from): (_, _, u32)| create_fit(make, model, from));
    let parts = json!([
        {"id": 1, "name": "Water pump", "fits": [focus, civic]},
        {"id": 2, "name": "Water pump", "fits": [old_civic, focus]},
    ]);
    master.run_task(Method::POST, "/indexes/parts/documents", &parts).await?;

    let path = format!("{SEARCH_PATH}?q=2015+civic+water+pump&matchedElements=fits");
    // The third response comes from the result cache.
    for _ in 0..3 {
        let response = master.send_json(Method::GET, &path, &Value::Null).await?.into_success()?;
        assert_eq!(response["hits"], json!([{"id": 1, "name": "Water pump", "fits": [civic]}]));
        assert_eq!(response["appliedFilter"], r#"fits.{model = "Civic" AND year = 2015}"#);
    }

    let key = create_key(&master, &["search"], &["*"]).await?;
    let search_with_claims = async |claims: Value| {
        let client = replace_credential(&master, Some(&sign_token(&key, "HS256", claims)))?;
        client.send_json(Method::POST, SEARCH_PATH, &json!({"limit": 1})).await?.into_success()
    };
    let create_claims = |arrays: Value| json!({"searchRules": {"parts": {"filter": "fits.make = Honda", "matchedElements": arrays}}});
    for (arrays, expected) in [(json!([]), &parts[0]["fits"]), (json!(["fits"]), &json!([civic]))] {
        for _ in 0..3 {
            let response = search_with_claims(create_claims(arrays.clone())).await?;
            assert_eq!(response["hits"][0]["fits"], *expected);
        }
    }
    assert!(search_with_claims(create_claims(json!(["fits.*"]))).await.is_err());
    let misplaced = json!({"searchRules": ["parts"], "matchedElements": ["fits"]});
    assert!(search_with_claims(misplaced).await.is_err());

    let filter = json!({"filter": "fits.make = Honda AND fits.model = Focus"});
    let task_uid =
        master.submit_task(Method::POST, "/indexes/parts/documents/delete", &filter).await?;
    assert_eq!(master.wait_for_task(task_uid).await?["error"]["code"], "invalid_document_filter");
    Ok(())
}
