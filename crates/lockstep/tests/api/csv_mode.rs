//! CSV files with two readings, and `csvMode=strict`.

use anyhow::Result;
use serde_json::json;

use crate::import::Shop;
use crate::support::*;

const FORMULA_FILE: &str = "id,ean\nA1,=\"0123\"\n";
const TRUNCATED_FEED: &str = "id,price:number\nA1,11.50\nA2,2";
const TOTALS_FILE: &str = "sku,stock\n4711,5\n4712,7\nTotal Q1,12\n";

#[tokio::test]
async fn an_upload_with_two_readings_needs_strict_mode() -> Result<()> {
    let (mut cluster, client) = start_cluster(3, &[]).await?;
    let index = json!({"uid": "totals", "primaryKey": "sku"});
    client.run_task(lockstep_verify::Method::POST, "/indexes", &index).await?;
    cluster.verify_convergence().await?;
    for (path, file) in [
        ("/indexes/formulas/documents?primaryKey=id", FORMULA_FILE),
        ("/indexes/feed/documents?deleteMissing=true", TRUNCATED_FEED),
        ("/indexes/totals/documents?skipCreation=false", TOTALS_FILE),
    ] {
        assert_error(&post_bytes(&client, path, "text/csv", file).await?, 400, "malformed_payload");
        let response =
            post_bytes(&client, &format!("{path}&csvMode=strict"), "text/csv", file).await?;
        let uid = response.into_success()?["taskUid"].as_u64().unwrap();
        let task = client.wait_for_task(uid).await?;
        assert_eq!(task["details"]["indexedDocuments"], file.lines().count() - 1, "{task}");
    }
    assert_eq!(client.get_json("/tasks").await?["total"], 4);
    assert_eq!(client.get_json("/indexes/formulas/documents/A1").await?["ean"], "=\"0123\"");
    cluster.verify_convergence().await
}

#[tokio::test]
async fn strict_mode_needs_csv() -> Result<()> {
    let (_cluster, client) = start_cluster(1, &[]).await?;
    for (mode, content_type, status, code) in [
        ("loose", "text/csv", 400, "invalid_document_csv_mode"),
        ("strict", JSON, 415, "invalid_content_type"),
    ] {
        let path = format!("{DOCUMENTS_PATH}?csvMode={mode}");
        assert_error(&post_bytes(&client, &path, content_type, FORMULA_FILE).await?, status, code);
    }
    Ok(())
}

#[tokio::test]
async fn an_import_with_two_readings_needs_strict_mode() -> Result<()> {
    let shop = Shop::start().await?;
    for (file, flags, expected_message) in [
        (FORMULA_FILE, "--index formulas", "or a formula"),
        (FORMULA_FILE, "--index mapped --map ean=code", "or a formula"),
        (TRUNCATED_FEED, "--index parts --update --delete-missing", "has no line break"),
        (TOTALS_FILE, "--index totals --map sku=id", "a row of totals"),
    ] {
        shop.assert_refused(file, flags, expected_message).await?;
        let output = shop.import("a.csv", file, &format!("{flags} --csv-mode strict")).await?;
        assert!(output.contains(&format!("Imported {} ", file.lines().count() - 1)), "{output}");
    }
    assert_eq!(shop.list_values("mapped", "code").await?, json!(["=\"0123\""]));
    Ok(())
}
