//! `GET /metrics`, in the Prometheus format.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use lockstep_cluster::consensus::Role;
use lockstep_cluster::replica::{ApplierPhase, CatchUpStage, MemberCondition};
use lockstep_cluster::{NodeStatus, RepairStatus};
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;

use crate::Api;
use crate::admission::Resource;
use crate::auth::Access;
use crate::metrics::Metrics;
use crate::request::Request;
use crate::response::{ApiResult, build_response, set_node_header};

pub(super) async fn get_metrics(api: &Api, _: &mut Request, _: &Access) -> ApiResult {
    let mut registry = Registry::with_prefix("lockstep");
    let status = api.node.get_node_status();
    register_http_metrics(&mut registry, api);
    register_node_metrics(&mut registry, &status);
    register_member_metrics(&mut registry, api, &status);
    register_shard_metrics(&mut registry, &status);
    register_repair_metrics(&mut registry, &status.repair);
    register_handover_metrics(&mut registry, api);
    register_task_metrics(&mut registry, api, &status);
    register_webhook_metrics(&mut registry, api);
    register_index_metrics(&mut registry, api);
    register_search_metrics(&mut registry, api);
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry)
        .expect("writing to a string cannot fail");
    let mut response =
        build_response("application/openmetrics-text; version=1.0.0; charset=utf-8", text);
    set_node_header(&mut response, &status.name);
    Ok(response)
}

#[rustfmt::skip]
fn register_http_metrics(registry: &mut Registry, api: &Api) {
    let Metrics { request_durations, errors, stale_reads, .. } = &api.metrics;
    let waiting_count = api.search_admission.count_waiting_searches() as i64;
    let upload_count = api.usage.get_count(Resource::Upload);
    let connection_count = ConstGauge::new(api.connections.count_connections() as i64);
    registry.register("http_request_duration_seconds", "Request latency", request_durations.clone());
    registry.register("http_errors", "Error responses by code", errors.clone());
    registry.register("http_connections", "Open client connections", connection_count);
    registry.register("stale_reads", "Index reads answered as stale", stale_reads.clone());
    registry.register("restarted_reads", "Reads that began again at a shard's older version", api.metrics.restarted_reads.clone());
    registry.register("shard_round_duration_seconds", "Latency of a read's calls to all its shards", api.metrics.shard_round_durations.clone());
    registry.register("shard_call_wait_seconds", "Queue time of this shard's part of a read", api.metrics.shard_call_waits.clone());
    registry.register("shard_call_duration_seconds", "Execution time of that part", api.metrics.shard_call_durations.clone());
    registry.register("waiting_searches", "Searches in the queue", ConstGauge::new(waiting_count));
    let budget = &api.config.memory_budget;
    registry.register("memory_budget_bytes", "The memory budget", ConstGauge::new(budget.limit_bytes() as i64));
    registry.register("memory_reserved_bytes", "Its reserved part", ConstGauge::new(budget.get_reserved_bytes() as i64));
    registry.register("result_cache_hits", "Requests answered from the result cache", ConstCounter::new(api.result_cache.get_hit_count()));
    registry.register("result_cache_bytes", "Size of the result cache", ConstGauge::new(api.result_cache.get_size_bytes() as i64));
    let writes = api.node.write_admission().get_status();
    registry.register("pending_writes", "Small writes that await their response", ConstGauge::new(writes.pending_count as i64));
    registry.register("pending_write_limit", "Their limit under overload, or 0", ConstGauge::new(writes.limit.unwrap_or(0) as i64));
    registry.register("refused_writes", "Writes refused for overload", ConstCounter::new(writes.refusal_count));
    registry.register("uploads", "Large uploads in progress", ConstGauge::new(upload_count as i64));
}

#[rustfmt::skip]
fn register_node_metrics(registry: &mut Registry, status: &NodeStatus) {
    let NodeStatus { replica, quorum, payload_store: payloads, .. } = status;
    let has_local_error = status.storage_error.is_some() || replica.error.is_some();
    let cannot_keep_up = replica.catch_up_stage == CatchUpStage::CannotKeepUp;
    for (name, help, is_set) in [
        ("has_leader", "1 if the node knows a leader", status.leader.is_some()),
        ("is_leader", "1 on the leader", status.role == Role::Leader),
        ("has_read_lease", "1 if the node holds a usable read lease", replica.has_lease),
        ("has_local_error", "1 while a local error is being retried", has_local_error),
        ("applier_stopped", "1 at the batch attempt limit", replica.phase == ApplierPhase::Stopped),
        ("cannot_keep_up", "1 if catch-up does not converge", cannot_keep_up),
        ("disk_unverified", "1 while the disk could be an old image", !quorum.is_verified),
        ("waiting_for_voters", "1 while writes wait for more voters", quorum.waiting_for.is_some()),
        ("one_reboot_from_outage", "1 if one more reboot would stop writes", quorum.is_one_reboot_from_outage),
        ("has_forked_history", "1 if applied tasks were moved aside", status.forked_history.is_some()),
        ("membership_blocked", "1 while the node cannot join or vote", status.membership_blocker.is_some()),
    ] {
        registry.register(name, help, ConstGauge::new(i64::from(is_set)));
    }
    let remaining_bytes = replica.transfer.as_ref()
        .map_or(0, |transfer| transfer.total_bytes.saturating_sub(transfer.completed_bytes));
    for (name, help, value) in [
        ("raft_term", "Current Raft term", status.term),
        ("cluster_version", "Version that all members support", status.cluster_version.into()),
        ("payload_files", "Files in the payload store", payloads.file_count),
        ("payload_bytes", "Size of the payload store", payloads.bytes),
        ("unreferenced_payload_bytes", "Payloads without a task", payloads.unreferenced_bytes),
        ("disk_free_bytes", "Free space of the data directory", replica.disk_free_bytes),
        ("disk_size_bytes", "Capacity of the data directory", replica.disk_total_bytes),
        ("snapshot_remaining_bytes", "Snapshot bytes left to download", remaining_bytes),
    ] {
        registry.register(name, help, ConstGauge::new(value as i64));
    }
    if let Some(age) = status.backup_age_seconds {
        let help = "Age of the newest state that a backup holds";
        registry.register("backup_age_seconds", help, ConstGauge::new(age as i64));
    }
    let staleness = ConstGauge::new(replica.staleness_ms as f64 / 1000.0);
    registry.register("staleness_seconds", "Upper bound of the index state's age", staleness);
    let counters = replica.counters;
    for (name, help, value) in [
        ("checkpoints", "Committed checkpoints", counters.checkpoint_count),
        ("installed_snapshots", "Installed index snapshots", counters.installed_snapshot_count),
        ("downloaded_snapshot_bytes", "Snapshot downloads", counters.downloaded_snapshot_bytes),
        ("divergences", "Digests that differed from the log", counters.divergence_count),
        ("corruptions", "Index files that failed verification", counters.corruption_count),
        ("forwarded_reads", "Reads forwarded to a lease holder", counters.forwarded_read_count),
        ("hedged_reads", "Forwarded reads sent to a second node", counters.hedged_read_count),
        ("failed_reads", "Reads that met a bad checksum or a panic", counters.failed_read_count),
        ("failed_tasks", "Tasks that failed while this node led", counters.failed_task_count),
        ("scrubs", "Checksum passes over all stores", counters.scrub_count),
    ] {
        registry.register(name, help, ConstCounter::new(value));
    }
}

/// Only the leader knows the members' conditions.
fn register_member_metrics(registry: &mut Registry, api: &Api, status: &NodeStatus) {
    let view = api.node.consensus().get_view();
    for (name, help, condition) in [
        ("member_slow", "1 if the member lags behind the majority", MemberCondition::Slow),
        ("member_absent", "1 if the member is silent", MemberCondition::Absent),
    ] {
        let gauges = Family::<[(&'static str, String); 1], Gauge>::default();
        for member in view.members.values().filter(|_| status.role == Role::Leader) {
            let is_set = status.replica.impaired_members.get(&member.name) == Some(&condition);
            gauges.get_or_create(&[("member", member.name.clone())]).set(is_set.into());
        }
        registry.register(name, help, gauges);
    }
}

#[rustfmt::skip]
fn register_shard_metrics(registry: &mut Registry, status: &NodeStatus) {
    type Gauges = Family<[(&'static str, String); 1], Gauge<u64, AtomicU64>>;
    let [members, suspended, indexes, bytes]: [Gauges; 4] = Default::default();
    for shard in &status.shards {
        let labels = [("shard", shard.id.to_string())];
        members.get_or_create(&labels).set(shard.members.len() as u64);
        suspended.get_or_create(&labels).set(shard.is_suspended.into());
        indexes.get_or_create(&labels).set(shard.index_uids.len() as u64);
        bytes.get_or_create(&labels).set(shard.document_bytes);
    }
    let suspended_count = status.shards.iter().filter(|shard| shard.is_suspended).count();
    for (name, help, count) in [
        ("suspended_shards", "Shards whose writes are refused", suspended_count),
        ("pending_shards", "Shards whose members wait for their creation", status.pending_shards.len()),
        ("critical_zones", "Zones whose loss would stop writes or a shard", status.critical_zones.len()),
    ] {
        registry.register(name, help, ConstGauge::new(count as i64));
    }
    registry.register("own_shard", "The node's shard, or -1", ConstGauge::new(status.shard.map_or(-1, i64::from)));
    registry.register("shard_members", "Members of the shard", members);
    registry.register("shard_suspended", "1 while writes to the shard are refused", suspended);
    registry.register("shard_indexes", "Indexes that the shard holds whole or in part", indexes);
    registry.register("shard_document_bytes", "Size of the shard's documents as JSON", bytes);
}

#[rustfmt::skip]
fn register_repair_metrics(registry: &mut Registry, status: &RepairStatus) {
    let running_count = status.replacements.iter().filter(|it| !it.is_complete).count();
    let unreplaced_count = status.silent_members.iter().filter(|it| it.blocker.is_some()).count();
    for (name, help, count) in [
        ("idle_spares", "Spares that answer and replace no member", status.idle_spares.len()),
        ("assigned_spares", "Spares that have the position of a member", status.replacements.len()),
        ("running_replacements", "Those of them that share it with another member", running_count),
        ("unreplaced_members", "Lost members without a replacement", unreplaced_count),
        ("irreplaceable_voters", "Voters whose replacement needs --join on a founder", status.irreplaceable_voters.len()),
    ] {
        registry.register(name, help, ConstGauge::new(count as i64));
    }
    let help = "Spares that this node assigned, and lost members that it removed, as the leader";
    registry.register("repairs", help, ConstCounter::new(status.repair_count));
}

fn register_handover_metrics(registry: &mut Registry, api: &Api) {
    let counters = Family::<[(&'static str, &'static str); 1], Counter>::default();
    for (cause, count) in api.node.list_handover_counts() {
        counters.get_or_create(&[("cause", cause)]).inc_by(count);
    }
    registry.register("leader_handovers", "Handovers that this node started by itself", counters);
}

fn register_task_metrics(registry: &mut Registry, api: &Api, status: &NodeStatus) {
    let queue_times: Vec<_> =
        api.node.read_state(|state| state.queued_writes().map(|write| write.queued_at).collect());
    let oldest_time = queue_times.iter().min();
    let age_micros =
        oldest_time.map_or(0, |time| api.node.get_cluster_time().saturating_sub(*time));
    let (count, age) = (queue_times.len() as i64, ConstGauge::new(age_micros as f64 / 1e6));
    registry.register("queued_writes", "Writes that have no task uid yet", ConstGauge::new(count));
    registry.register("oldest_queued_write_seconds", "Age of the oldest queued write", age);
    let finished_position = api.node.read_state(|state| state.last_finished_position());
    for (stage, uid) in [
        ("registered", status.last_registered_task_uid),
        ("applied", status.last_applied_task_uid),
        ("finished", finished_position.map(|position| position.task_uid)),
    ] {
        registry.register(
            format!("last_{stage}_task_uid"),
            format!("Uid of the last {stage} task, or -1"),
            ConstGauge::new(uid.map_or(-1, |uid| uid as i64)),
        );
    }
}

fn register_webhook_metrics(registry: &mut Registry, api: &Api) {
    let backlogs = Family::<[(&'static str, String); 1], Gauge<u64, AtomicU64>>::default();
    api.node.read_state(|state| {
        for webhook in state.webhooks() {
            let first_uid = state.get_first_undelivered_uid(webhook);
            let labels = [("webhook", uuid::Uuid::from_u128(webhook.id).to_string())];
            let task_count = state.next_unfinished_task_uid().saturating_sub(first_uid);
            backlogs.get_or_create(&labels).set(task_count);
        }
    });
    registry.register("webhook_backlog_tasks", "Finished tasks that are not delivered", backlogs);
    let requests = api.metrics.webhook_requests.clone();
    registry.register("webhook_requests", "Requests that this node sent as the leader", requests);
}

fn register_search_metrics(registry: &mut Registry, api: &Api) {
    type IndexCounters<T> = Family<[(&'static str, String); 1], Counter<T, AtomicU64>>;
    let [searches, slow, empty]: [IndexCounters<u64>; 3] = Default::default();
    let seconds = IndexCounters::<f64>::default();
    let version = api.engine.get_version();
    let index_exists = |uid: &str| version.as_ref().is_none_or(|it| it.get_index(uid).is_ok());
    for (uid, counters) in api.search_log.list_counters(index_exists) {
        let labels = [("index", uid)];
        searches.get_or_create(&labels).inc_by(counters.search_count.load(Relaxed));
        slow.get_or_create(&labels).inc_by(counters.slow_count.load(Relaxed));
        empty.get_or_create(&labels).inc_by(counters.empty_count.load(Relaxed));
        seconds.get_or_create(&labels).inc_by(counters.duration_micros.load(Relaxed) as f64 / 1e6);
    }
    registry.register("index_searches", "Queries answered", searches);
    registry.register("index_slow_searches", "Requests slower than --slow-search-ms", slow);
    registry.register("index_empty_searches", "Queries without a match", empty);
    registry.register("index_search_seconds", "Execution time of queries", seconds);
}

fn register_index_metrics(registry: &mut Registry, api: &Api) {
    type IndexGauges = Family<[(&'static str, String); 1], Gauge<u64, AtomicU64>>;
    let [documents, bytes, segments]: [IndexGauges; 3] = Default::default();
    for (uid, index) in api.engine.get_version().iter().flat_map(|version| &version.indexes) {
        if uid == lockstep_types::RULES_INDEX_UID {
            continue;
        }
        let (labels, stats) = ([("index", uid.clone())], index.get_stats());
        documents.get_or_create(&labels).set(stats.document_count);
        bytes.get_or_create(&labels).set(stats.index_bytes);
        segments.get_or_create(&labels).set(stats.segment_count as u64);
    }
    registry.register("index_documents", "Documents in the index", documents);
    registry.register("index_bytes", "Size of the index's segments", bytes);
    registry.register("index_segments", "Segments of the index", segments);
    if let Some(stats) = api.engine.get_version().map(|version| version.changes.get_stats()) {
        for (name, help, value) in [
            ("change_log_bytes", "Size of the change log", stats.byte_count),
            ("change_log_first_task_uid", "First task in the change log", stats.first_task_uid),
        ] {
            registry.register(name, help, ConstGauge::new(value as i64));
        }
    }
}
