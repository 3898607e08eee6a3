//! `lockstep import --meilisearch-dump` with damaged dumps and unsupported settings.

use anyhow::Result;
use serde_json::{Value, json};

use crate::import::Shop;

/// Returns a dump with the index `old`. It is not compressed, so it contains the document as text.
fn build_dump(settings: Value) -> Result<Vec<u8>> {
    build_dump_with_documents(settings, &[json!({"id": "A1", "price": 98765})])
}

fn build_dump_with_documents(settings: Value, documents: &[Value]) -> Result<Vec<u8>> {
    let lines = Vec::from_iter(documents.iter().map(Value::to_string)).join("\n");
    let encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::none());
    let mut archive = tar::Builder::new(encoder);
    for (path, content) in [
        ("metadata.json", json!({"dumpVersion": "V6"}).to_string()),
        ("indexes/old/metadata.json", json!({"uid": "old", "primaryKey": "id"}).to_string()),
        ("indexes/old/settings.json", settings.to_string()),
        ("indexes/old/documents.jsonl", lines),
    ] {
        let mut header = tar::Header::new_gnu();
        header.set_size(content.len() as u64);
        header.set_mode(0o600);
        archive.append_data(&mut header, path, content.as_bytes())?;
    }
    Ok(archive.into_inner()?.finish()?)
}

async fn import_dump(shop: &Shop, dump: &[u8]) -> Result<String> {
    let path = shop.directory.path().join("a.dump");
    std::fs::write(&path, dump)?;
    let arguments =
        ["import", "--meilisearch-dump", path.to_str().unwrap(), "--url", &shop.client.url];
    shop.cluster.run_command(&arguments).await
}

#[tokio::test]
async fn a_dump_with_a_wrong_checksum_is_refused() -> Result<()> {
    let (shop, mut dump) = (Shop::start().await?, build_dump(json!({}))?);
    let offset = dump.windows(5).position(|bytes| bytes == b"98765").unwrap();
    dump[offset] ^= 1;
    let error = import_dump(&shop, &dump).await.unwrap_err();
    assert!(error.to_string().contains("checksum"), "{error}");
    assert_eq!(shop.client.get("/indexes/old").await?.status, 404);
    Ok(())
}

#[tokio::test]
async fn only_the_unsupported_entries_of_a_setting_are_omitted() -> Result<()> {
    let shop = Shop::start().await?;
    let dump = build_dump(json!({
        "synonyms": {"&": ["and"], "and": ["&", "plus"], "+": ["plus"]},
        "nonSeparatorTokens": ["+"],
        "filterableAttributes": ["_geo", "brand"],
    }))?;
    let output = import_dump(&shop, &dump).await?;
    for omission in [r#"{"&":["and"]} in"#, r#"{"and":["&"]} in"#, r#"["_geo"] in"#] {
        assert!(output.contains(omission), "{output}");
    }
    let settings = shop.client.get_json("/indexes/old/settings").await?;
    assert_eq!(settings["synonyms"], json!({"and": ["plus"], "+": ["plus"]}));
    assert_eq!(settings["filterableAttributes"], json!(["brand"]));
    assert_eq!(shop.list_values("old", "price").await?, json!([98765]));
    Ok(())
}

#[tokio::test]
async fn a_filter_rule_keeps_its_supported_patterns() -> Result<()> {
    let shop = Shop::start().await?;
    let rules = json!([{"attributePatterns": ["_geo", "brand"]}]);
    let output = import_dump(&shop, &build_dump(json!({"filterableAttributes": rules}))?).await?;
    assert!(output.contains(r#"["_geo"]"#), "{output}");
    let settings = shop.client.get_json("/indexes/old/settings").await?;
    assert_eq!(settings["filterableAttributes"][0]["attributePatterns"], json!(["brand"]));
    Ok(())
}

#[tokio::test]
async fn a_document_above_a_limit_does_not_abort_the_import() -> Result<()> {
    let shop = Shop::start().await?;
    let nested = (0..200).fold(json!(1), |value, _| json!({"child": value}));
    let documents = [
        json!({"id": "A1", "tree": nested}),
        json!({"id": "A2"}),
        json!({"id": "A3", "text": "a".repeat(17 << 20)}),
        json!({"id": "A".repeat(512)}),
        json!({"id": "A5"}),
    ];
    let output = import_dump(&shop, &build_dump_with_documents(json!({}), &documents)?).await?;
    for expected in [r#""A1" of `old`, in line 1 "#, r#""A3" of `old`"#, "in line 4 ", "0 keys"] {
        assert!(output.contains(expected), "{output}");
    }
    assert_eq!(shop.list_values("old", "id").await?, json!(["A2", "A5"]));
    Ok(())
}
