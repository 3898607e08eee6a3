//! `lockstep import --meilisearch-dump` with damaged dumps, unsupported content and refused writes.

use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Result;
use lockstep_verify::Method;
use serde_json::{Value, json};

use crate::import::Shop;
use crate::import_proxy::{Interception, run_with_proxy};
use crate::support::*;

/// Returns a dump with the index `old`. It is not compressed, so it contains the document as text.
fn build_dump(settings: Value) -> Result<Vec<u8>> {
    build_dump_with_documents(settings, &[json!({"id": "A1", "price": 98765})])
}

fn build_dump_with_documents(settings: Value, documents: &[Value]) -> Result<Vec<u8>> {
    build_archive(build_index_files("old", settings, documents))
}

fn format_lines(values: &[Value]) -> String {
    Vec::from_iter(values.iter().map(Value::to_string)).join("\n")
}

fn build_index_files(uid: &str, settings: Value, documents: &[Value]) -> Vec<(String, String)> {
    let files = [
        ("metadata.json", json!({"uid": uid, "primaryKey": "id"}).to_string()),
        ("settings.json", settings.to_string()),
        ("documents.jsonl", format_lines(documents)),
    ];
    files.map(|(name, content)| (format!("indexes/{uid}/{name}"), content)).into()
}

fn build_archive(mut files: Vec<(String, String)>) -> Result<Vec<u8>> {
    let encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::none());
    let mut archive = tar::Builder::new(encoder);
    files.push(("metadata.json".into(), json!({"dumpVersion": "V6"}).to_string()));
    for (path, content) in files {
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

fn assert_output_contains(output: &str, expected_texts: &[&str]) {
    for expected in expected_texts {
        assert!(output.contains(expected), "`{expected}` is missing in {output}");
    }
}

#[tokio::test]
async fn search_rules_of_every_format_are_loaded_or_listed() -> Result<()> {
    let shop = Shop::start().await?;
    let pin = json!({"id": "2", "position": 0, "indexUid": "old"});
    let pin_list = json!([
        {"selector": {"indexUid": "old", "id": "2"}, "action": {"type": "pin", "position": 0}},
    ]);
    let (query, substring) =
        (json!({"query": {"words": "oil"}}), json!({"scope": "query", "contains": "oil"}));
    let stored_rules = [
        json!({"uid": "__meilisearch_metadata", "version": [1, 60, 1]}),
        json!({"uid": "current", "precedence": 3, "conditions": query, "actions": {"pin": [pin]}}),
        json!({"uid": "pin-list", "precedence": 3, "conditions": query, "actions": pin_list}),
        json!({"uid": "unknown-action", "actions": {"redirect": []}}),
    ];
    let mut files = build_index_files("old", json!({}), &[json!({"id": 2})]);
    files.extend(build_index_files(".meili_dsr", json!({}), &stored_rules));
    for (uid, conditions) in
        [("file", json!([substring])), ("twice", json!([substring, substring]))]
    {
        let rule =
            json!({"uid": uid, "priority": 3, "conditions": conditions, "actions": pin_list});
        files.push((format!("dynamic-search-rules/{uid}.json"), rule.to_string()));
    }
    let output = import_dump(&shop, &build_archive(files)?).await?;
    assert_output_contains(
        &output,
        &[
            "3 search rules",
            "rule `unknown-action`: ",
            "rule `twice`: ",
            "in the search rule `file`",
        ],
    );
    assert!(!output.contains("meili"), "{output}");
    for uid in ["current", "pin-list", "file"] {
        let rule = shop.client.get_json(&format!("/dynamic-search-rules/{uid}")).await?;
        assert_eq!(rule["precedence"], 3);
        assert_eq!(rule["conditions"]["query"]["words"], "oil");
        assert_eq!(rule["actions"]["pin"], json!([pin]));
    }
    Ok(())
}

#[tokio::test]
async fn embeddings_and_unknown_entries_are_listed() -> Result<()> {
    let shop = Shop::start().await?;
    let vectors = json!({"default": {"embeddings": [[0.5]], "regenerate": true}});
    let documents = [json!({"id": 1, "_vectors": vectors, "name": "pad"}), json!({"id": 2})];
    let mut files = build_index_files("old", json!({}), &documents);
    files.extend(build_index_files("no.uid", json!({}), &documents));
    for path in ["chat-completions-settings/a.json", "._keys.jsonl", "indexes/._old"] {
        files.push((path.into(), "\0\u{5}".into()));
    }
    let output = import_dump(&shop, &build_archive(files)?).await?;
    assert_output_contains(
        &output,
        &["`_vectors` of 1 documents", "chat-completions-settings", "the index `no.uid`: "],
    );
    assert!(!output.contains("._"), "{output}");
    assert_eq!(shop.list_documents("old").await?, json!([{"id": 1, "name": "pad"}, {"id": 2}]));
    Ok(())
}

#[tokio::test]
async fn a_refused_part_is_halved_until_only_its_invalid_documents_are_omitted() -> Result<()> {
    let (cluster, client) = start_cluster(1, &["--max-payload-bytes", "100000"]).await?;
    let shop = Shop { cluster, client, directory: tempfile::tempdir()? };
    let mut documents =
        Vec::from_iter((0..15).map(|id| json!({"id": id, "at": 1, "text": "a".repeat(20_000)})));
    documents[3]["text"] = "a".repeat(200_000).into();
    documents[9]["at"] = json!([]);
    let mut files = build_index_files("a", json!({"versionAttribute": "at"}), &documents);
    files.extend(build_index_files("b", json!({}), &[json!({"id": 1})]));
    let output = import_dump(&shop, &build_archive(files)?).await?;
    assert_output_contains(&output, &["13 documents", "document 3 of `a`", "document 9 of `a`"]);
    let expected_ids = Value::from_iter((0..15).filter(|id| ![3, 9].contains(id)));
    assert_eq!(shop.list_values("a", "id").await?, expected_ids);
    assert_eq!(shop.list_values("b", "id").await?, json!([1]));
    Ok(())
}

#[tokio::test]
async fn options_for_files_are_refused_with_a_dump() -> Result<()> {
    let shop = Shop::start().await?;
    for flag in ["--map=a=b", "--primary-key=a", "--idempotency-key=a", "--sheet=a", "--filter=a"] {
        let result = shop.cluster.run_command(&["import", "--meilisearch-dump=a", flag]).await;
        assert_output_contains(&result.unwrap_err().to_string(), &["cannot be used with"]);
    }
    Ok(())
}

#[tokio::test]
async fn a_key_whose_response_was_lost_counts_as_imported() -> Result<()> {
    let shop = Shop::start().await?;
    let other_key = create_key(&shop.client, &["*"], &["*"]).await?;
    let keys = [json!("7f9cff6a-4499-4a36-928b-4e32f3d4bbd6"), other_key["uid"].clone()].map(|uid| {
        json!({"uid": uid, "actions": ["search"], "indexes": ["*"], "expires_at": "2999-01-01T00:00:00Z"})
    });
    let dump = build_archive(vec![("keys.jsonl".into(), format_lines(&keys))])?;
    let is_first = AtomicBool::new(true);
    let output = run_with_proxy(&shop, &dump, "--meilisearch-dump", async |method, path| {
        match method == Method::POST && path == "/keys" && is_first.swap(false, Ordering::Relaxed) {
            true => Interception::LoseResponse,
            false => Interception::Forward,
        }
    });
    let output = output.await?;
    assert_output_contains(&output, &["Imported 1 keys", other_key["uid"].as_str().unwrap()]);
    assert!(!output.contains("7f9cff6a"), "{output}");
    Ok(())
}

#[tokio::test]
async fn an_overtaken_write_is_repeated_only_if_no_other_client_has_written() -> Result<()> {
    let shop = Shop::start().await?;
    let documents = [json!({"id": 1, "price": 5})];
    let files = ["a", "b", "c"].map(|uid| build_index_files(uid, json!({}), &documents));
    let (dump, is_first) = (build_archive(files.concat())?, AtomicBool::new(true));
    let result = run_with_proxy(&shop, &dump, "--meilisearch-dump", async |_, path| match path {
        "/indexes/a/documents" if is_first.swap(false, Ordering::Relaxed) => Interception::Overtake,
        "/indexes/b/documents" => {
            shop.store_documents("b", json!([{"id": 1, "price": 6}])).await.unwrap();
            Interception::Overtake
        }
        _ => Interception::Forward,
    });
    assert_output_contains(
        &result.await.unwrap_err().to_string(),
        &[r#"has loaded the indexes ["a"], and stopped in `b`"#, r#"not loaded the indexes ["c"]"#],
    );
    assert_eq!(shop.list_values("a", "price").await?, json!([5]));
    assert_eq!(shop.client.get_json("/tasks?indexUids=b").await?["total"], 3);
    Ok(())
}
