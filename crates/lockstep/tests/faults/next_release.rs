//! A rolling upgrade to a build that adds a setting, a message field and an analyzer.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};
use lockstep_verify::{Cluster, Method, Workload, WorkloadOptions, wait_until};
use serde_json::json;

use crate::create_options;
use crate::failed_requests::{OvertakenWrites, start_exclusive_cluster, verify_no_request_failed};

/// The changes of the next release: a file under crates/, a text in it, and that text's replacement.
const EDITS: [(&str, &str, &str); 9] = [
    ("lockstep-types/src/versions.rs", "ENGINE_VERSION: u32 = 5", "ENGINE_VERSION: u32 = 6"),
    // The setting `label`.
    (
        "lockstep-index/src/settings/mod.rs",
        "pub struct Settings {",
        "$0 pub label: Option<String>,",
    ),
    ("lockstep-index/src/settings/mod.rs", "version_attribute: None,", "$0 label: None,"),
    (
        "lockstep-index/src/settings/patch.rs",
        "\ndefine_settings! {",
        r#"$0 "label" => BadRequest,"#,
    ),
    ("lockstep-index/src/settings/patch.rs", r#"("versionAttribute", 2)"#, r#"$0, ("label", 6)"#),
    // A field in every lease request.
    (
        "lockstep-cluster/src/lease/messages.rs",
        "struct LeaseRequest {",
        "$0 #[serde(default)] pub rack: String,",
    ),
    ("lockstep-cluster/src/lease/holder.rs", "    LeaseRequest {\n", r#"$0 rack: "a".into(),"#),
    // An analyzer for which `+` is part of a word.
    ("lockstep-types/src/versions.rs", r#""text section", 5, 5"#, r#""text section", 6, 6"#),
    (
        "lockstep-index/src/analysis/settings.rs",
        "to_vec(&settings.non_separator_tokens)",
        r#"[$0, vec!["+".into()]].concat()"#,
    ),
];

fn build_next_release() -> Result<PathBuf> {
    let directory = Path::new(env!("CARGO_TARGET_TMPDIR")).join("next-release");
    std::fs::create_dir_all(&directory)?;
    let mut copy = Command::new("cp");
    copy.args(["-Rp", "Cargo.toml", "Cargo.lock", "crates", "tools", "fuzz"]).arg(&directory);
    ensure!(copy.current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../..")).status()?.success());
    for (name, text, replacement) in EDITS {
        let path = directory.join("crates").join(name);
        let source = std::fs::read_to_string(&path)?;
        ensure!(source.matches(text).count() == 1, "{name} must contain {text:?} once");
        std::fs::write(path, source.replace(text, &replacement.replace("$0", text)))?;
    }
    let mut build = Command::new(env!("CARGO"));
    build.args(["build", "--quiet", "--locked", "--target-dir", "target"]);
    ensure!(build.current_dir(&directory).status()?.success(), "the next release does not build");
    Ok(directory.join("target/debug/lockstep"))
}

async fn restart_node(
    cluster: &mut Cluster,
    workload: &Workload,
    node: usize,
    binary: &Path,
) -> Result<()> {
    cluster.terminate_node(node).await?;
    cluster.set_binary(binary);
    cluster.start_node(node)?;
    cluster.wait_until_all_vote().await?;
    cluster.wait_until_fresh(&[node]).await?;
    workload.wait_for_writes(20).await
}

/// Returns the nodes whose analyzer splits the words of the index `mixed` at `+`.
async fn list_old_analyzer_nodes(cluster: &Cluster) -> Result<Vec<usize>> {
    let mut nodes = Vec::new();
    for (node, client) in cluster.list_clients().iter().enumerate() {
        let answer = client.get_json("/indexes/mixed/search?q=gasket").await?;
        nodes.extend((answer["estimatedTotalHits"] == 1).then_some(node));
    }
    Ok(nodes)
}

#[tokio::test]
#[ignore = "builds a second server; .ci/run runs it"]
async fn upgrade_and_rollback_fail_no_request() -> Result<()> {
    let (next, current) = (build_next_release()?, create_options().binary);
    let mut cluster = start_exclusive_cluster().await?;
    let workload = cluster.start_workload(WorkloadOptions::default()).await?;
    let (client, label) = (cluster.get_client(0), json!({"label": "north"}));
    let documents = json!([{"id": 1, "name": "clamp+gasket"}]);
    client.run_task(Method::POST, "/indexes/mixed/documents", &documents).await?;
    for node in 0..4 {
        restart_node(&mut cluster, &workload, node, &next).await?;
    }
    assert_eq!(list_old_analyzer_nodes(&cluster).await?, [4]);
    let refusal = client.send_json(Method::PATCH, "/indexes/mixed/settings", &label).await?;
    assert_eq!(refusal.get_error_code(), "feature_not_enabled");
    client.run_task(Method::DELETE, "/indexes/mixed/settings", &json!({})).await?;

    restart_node(&mut cluster, &workload, 1, &current).await?;
    let log = cluster.read_log(1)?;
    assert!(!log.contains("snapshot"), "node 1 did not open the next release's files: {log}");
    assert_eq!(client.get_json("/cluster").await?["clusterVersion"], 5);
    assert_eq!(list_old_analyzer_nodes(&cluster).await?, [1, 4]);
    for node in [4, 1] {
        restart_node(&mut cluster, &workload, node, &next).await?;
    }
    let has_risen = async || {
        ensure!(client.get_json("/cluster").await?["clusterVersion"] == 6, "the version is 5");
        Ok(())
    };
    wait_until("the cluster version rises", has_risen).await?;
    client.run_task(Method::PATCH, "/indexes/mixed/settings", &label).await?;
    assert!(list_old_analyzer_nodes(&cluster).await?.is_empty());
    verify_no_request_failed(&mut cluster, workload, OvertakenWrites::Allowed).await
}
