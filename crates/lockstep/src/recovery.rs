//! `lockstep restore` and `lockstep cluster recover`: prepare a data directory from which
//! `lockstep serve`, with the same flags, founds a new cluster.

use std::net::{Ipv4Addr, TcpListener};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use lockstep_cli::backup::{BackupTarget, create_target_parser};
use lockstep_cli::create_progress_bar;
use lockstep_cluster::ClusterConfig;
use lockstep_cluster::backup::{RecoveryReport, RestorePlan, StoppedNode};
use lockstep_index::Engine;
use lockstep_runtime::system::create_runtime;
use lockstep_tasks::{ApiKey, FIRST_SHARD};
use lockstep_types::{ShardId, TimestampMicros};

use crate::data_directory::{
    DataDirectoryLock, INDEX_DIRECTORY_NAME, begin_restore, find_state_directory, finish_restore,
    inherit_directory_owner, lock_data_directory, remove_all_but_indexes,
};
use crate::serve::{NodeConfig, ServeOptions};

#[derive(clap::Args)]
struct RecoveryOptions {
    /// First task uid of the new cluster [default: skips 1,000,000 uids, plus 100 for each second
    /// since the last recovered task]
    #[arg(long, value_name = "UID", value_parser = clap::value_parser!(u64).range(..1 << 52))]
    next_task_uid: Option<u64>,
    /// Confirm that the `serve` command of every other node has `--join` with this node's address.
    /// Required on a node that the founders do not list in `--peers`
    #[arg(long)]
    others_use_join: bool,
    /// Leave out this API key, which was revoked after the recovered state. May be repeated
    #[arg(long = "without-key", value_name = "UID", value_delimiter = ',')]
    excluded_key_uids: Vec<String>,
    #[command(flatten)]
    node: ServeOptions,
}

#[derive(clap::Args)]
pub struct RecoverOptions {
    /// On a member of a shard other than 0: the last task that this command has recovered on a voter.
    /// The node keeps its index, and joins the new cluster
    #[arg(long, value_name = "UID", value_parser = clap::value_parser!(u64).range(..1 << 53))]
    last_task: Option<u64>,
    /// With `--last-task`: the first task that the new cluster retains for this node's shard. Without
    /// it, this node must have every task up to `--last-task`
    #[arg(long, value_name = "UID", requires = "last_task")]
    replay_from: Option<u64>,
    #[command(flatten)]
    recovery: RecoveryOptions,
}

#[derive(clap::Args)]
pub struct RestoreOptions {
    /// Directory or `s3://BUCKET/PREFIX` that `lockstep backup` wrote
    #[arg(value_name = "DIR", value_parser = create_target_parser())]
    backup: BackupTarget,
    /// Restore the state right after this task [default: the last task in the backup]
    #[arg(long, value_name = "UID")]
    until_task: Option<u64>,
    /// If the file `api-keys` is missing, restore the keys of the newest generation, including any
    /// that were revoked after it
    #[arg(long)]
    allow_missing_api_keys: bool,
    /// Make a copy without webhooks, which the old nodes will not join. Required, unless they use
    /// `--join`, if `--peers` names none of them
    #[arg(long, conflicts_with = "others_use_join")]
    separate_cluster: bool,
    #[command(flatten)]
    recovery: RecoveryOptions,
}

fn open_stopped_node(
    config: NodeConfig,
    next_task_uid: Option<u64>,
    excluded_key_uids: Vec<String>,
    lock_directory: fn(&Path) -> Result<DataDirectoryLock>,
) -> Result<StoppedNode> {
    let NodeConfig { cluster, engine, .. } = config;
    // Background threads can write until the process exits, so only the exit releases the lock.
    std::mem::forget(lock_directory(&cluster.data_directory)?);
    let engine =
        Arc::new(Engine::open(&cluster.data_directory.join(INDEX_DIRECTORY_NAME), engine)?);
    // No service is offered on this listener.
    let runtime = create_runtime(TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?, None)?;
    Ok(StoppedNode {
        config: cluster,
        runtime,
        engine: engine.clone(),
        compact_index: Box::new(move || engine.compact_offline_copy()),
        next_task_uid,
        excluded_key_uids,
    })
}

#[tokio::main(flavor = "current_thread")]
pub async fn restore_backup(options: RestoreOptions) -> Result<()> {
    let RestoreOptions { backup, until_task, allow_missing_api_keys, separate_cluster, recovery } =
        options;
    let config = recovery.node.build_config()?;
    let data_directory = &config.cluster.data_directory.clone();
    let _lock = backup.lock_for_reading()?;
    let plan = RestorePlan::new(backup.open_catalog(), until_task, allow_missing_api_keys)?;
    let shard = plan.find_node_shard(&config.cluster)?;
    plan.check_common_end(shard)?;
    let progress = create_progress_bar(plan.count_bytes(shard))?;
    if shard != FIRST_SHARD {
        let node = open_stopped_node(config, None, Vec::new(), begin_restore)?;
        let result = node.restore_shard(plan, shard, |bytes| progress.inc(bytes));
        progress.finish_and_clear();
        let report = result.context("the restore failed")?;
        inherit_directory_owner(data_directory)?;
        finish_restore(data_directory)?;
        print_skipped_damage(&report);
        report.last_task_uid.inspect(|uid| println!("Recovered tasks up to {uid}."));
        print_shard_report(shard);
        return Ok(());
    }
    check_voting(&config.cluster)?;
    // The node may have joined after the backup, which then does not know it.
    let has_new_names = !recovery.others_use_join && plan.check_old_founders(&config.cluster)?;
    ensure!(
        separate_cluster || !has_new_names,
        "`--peers` names no node that the backup knows, so those nodes would form a second, empty \
         cluster. To replace the old cluster, add `--join {}` to the `serve` command of each, and \
         repeat this command with `--others-use-join`. For a copy that they will not join, add \
         `--separate-cluster`",
        config.cluster.get_own_address()
    );
    let node = open_stopped_node(
        config,
        recovery.next_task_uid,
        recovery.excluded_key_uids,
        begin_restore,
    )?;
    let result = node.restore_backup(plan, !separate_cluster, |bytes| progress.inc(bytes)).await;
    progress.finish_and_clear();
    let report = result.context("the restore failed")?;
    inherit_directory_owner(data_directory)?;
    finish_restore(data_directory)?;
    print_skipped_damage(&report);
    print_report(&report);
    if !report.webhook_origins.is_empty() {
        let origins = report.webhook_origins.join(", ");
        match separate_cluster {
            true => println!("The copy has none of the webhooks to: {origins}."),
            false => println!("The new cluster has webhooks to: {origins}."),
        }
    }
    // The archive may grow until the command runs on the other shards.
    let uid = report.last_task_uid.unwrap_or_default();
    print_next_steps(&report, &format!("`restore DIR --until-task {uid}`"), separate_cluster);
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
pub async fn recover_cluster(options: RecoverOptions) -> Result<()> {
    let RecoverOptions { last_task, replay_from, recovery: options } = options;
    let config = options.node.build_config()?;
    let data_directory = &config.cluster.data_directory.clone();
    ensure!(
        find_state_directory(data_directory).is_some(),
        "--data-dir {} holds no data",
        data_directory.display()
    );
    let node = open_stopped_node(
        config,
        options.next_task_uid,
        options.excluded_key_uids,
        lock_data_directory,
    )?;
    match (node.read_own_shard().await?, last_task) {
        (FIRST_SHARD, None) => {
            check_voting(&node.config)?;
            let report = node.recover_cluster(options.others_use_join).await?;
            print_report(&report);
            let uid = report.last_task_uid.unwrap_or_default();
            print_next_steps(&report, &format!("`cluster recover --last-task {uid}`"), false);
        }
        (FIRST_SHARD, Some(_)) => bail!(
            "--last-task is for a member of a shard other than {FIRST_SHARD}, and this node's log \
             shows none; if the command has already succeeded here, start the node, and otherwise \
             use another member, because this one has missed its split"
        ),
        (shard, None) => bail!(
            "this node is in shard {shard}; first run this command on a voter, and then repeat it \
             here with the --last-task that it prints"
        ),
        (shard, Some(last_task_uid)) => {
            node.prepare_shard_index(shard, replay_from, last_task_uid).await?;
            remove_all_but_indexes(data_directory)?;
            print_shard_report(shard);
        }
    }
    inherit_directory_owner(data_directory)
}

fn check_voting(config: &ClusterConfig) -> Result<()> {
    ensure!(config.is_voting, "a node with --non-voting or --spare cannot found a cluster");
    Ok(())
}

fn print_skipped_damage(report: &RecoveryReport) {
    for cause in &report.skipped_damage {
        println!(
            "An older generation and the archive have replaced a damaged generation: {cause}."
        );
    }
}

fn print_shard_report(shard: ShardId) {
    println!(
        "This node has the index of shard {shard}. Start it with `lockstep serve` once the new \
         cluster runs."
    );
}

/// Joins runs of three or more uids into ranges.
fn format_task_uids(uids: impl Iterator<Item = u64>) -> String {
    let uids = Vec::from_iter(uids);
    let runs = uids.chunk_by(|left, right| left + 1 == *right).flat_map(|run| match run {
        [first, _, .., last] => vec![format!("{first} to {last}")],
        _ => run.iter().map(u64::to_string).collect(),
    });
    Vec::from_iter(runs).join(", ")
}

fn print_api_keys(keys: &[ApiKey], revocations_known_until: TimestampMicros) {
    if keys.is_empty() {
        return;
    }
    println!("These API keys are valid in the new cluster:");
    for ApiKey { uid, name, actions, indexes, .. } in keys {
        let name = name.as_deref().unwrap_or_default();
        println!("  {uid} {name:?}: actions {actions:?}, indexes {indexes:?}");
    }
    let time =
        jiff::Timestamp::from_microsecond(revocations_known_until as i64).unwrap_or_default();
    println!(
        "Revocations are known until {time}. If one of these keys was revoked later, repeat this \
         command with `--without-key UID`, or delete the key before clients reach the cluster."
    );
}

fn print_report(report: &RecoveryReport) {
    let RecoveryReport {
        last_task_uid,
        skipped_task_uids: gap,
        failed_task_uids,
        dependent_task_uids,
        unlisted_task_uids,
        api_keys,
        revocations_known_until,
        ..
    } = report;
    match last_task_uid {
        Some(uid) => println!("Recovered tasks up to {uid}."),
        None => println!("Recovered no task."),
    }
    if !failed_task_uids.is_empty() {
        let uids = format_task_uids(failed_task_uids.iter().copied());
        println!("These tasks are lost with their payloads, and will be listed as failed: {uids}.");
    }
    if !dependent_task_uids.is_empty() {
        let uids = format_task_uids(dependent_task_uids.iter().copied());
        println!("These later tasks may have succeeded, and fail without the lost ones: {uids}.");
    }
    if !unlisted_task_uids.is_empty() {
        let uids = format_task_uids(unlisted_task_uids.clone());
        println!("The indexes include these tasks, which will not be listed: {uids}.");
    }
    println!("Tasks from {} on may have been lost. The next task gets uid {}.", gap.start, gap.end);
    print_api_keys(api_keys, *revocations_known_until);
}

/// `shard_command` gives a member of another shard its index.
fn print_next_steps(report: &RecoveryReport, shard_command: &str, is_separate_cluster: bool) {
    let mut other_nodes = "every other node";
    if !report.other_shards.is_empty() {
        println!(
            "On at least one member of each of these shards, run {shard_command} in place of `serve`:"
        );
        other_nodes = "every remaining node";
    }
    for (shard, names) in &report.other_shards {
        println!("  shard {shard}: {}", names.join(", "));
        if let Some(uid) = report.first_replayed_uids.get(shard) {
            println!("    with `--replay-from {uid}`");
        }
    }
    if is_separate_cluster {
        println!(
            "Leave the nodes of the original cluster as they are. Start this node with \
             `lockstep serve`, and then {other_nodes} of the copy with an empty data directory."
        );
        return;
    }
    println!(
        "Stop {other_nodes} and empty its data directory. Then start this node with \
         `lockstep serve`, and the others after it. A node with `--join` needs the address of a \
         node that already runs."
    );
}
