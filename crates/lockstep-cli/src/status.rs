//! The table of `lockstep cluster status`.

use std::io::{self, Write};
use std::time::Duration;

use comfy_table::Table;
use indicatif::{DecimalBytes, HumanDuration};
use lockstep_cluster::consensus::Role;
use lockstep_cluster::replica::{ApplierPhase, CatchUpStage, ReplicaStatus};
use lockstep_cluster::{ClusterStatus, PendingShardStatus, RepairStatus, Replacement};

fn format_task_uid(uid: Option<u64>) -> String {
    uid.map_or("none".into(), |uid| uid.to_string())
}

fn format_flag(value: bool) -> String {
    if value { "yes" } else { "no" }.into()
}

fn describe_activity(replica: &ReplicaStatus) -> String {
    let activity = match (&replica.transfer, replica.phase) {
        (Some(transfer), _) => format!(
            "copying {} of {}, {} remaining",
            DecimalBytes(transfer.completed_bytes),
            DecimalBytes(transfer.total_bytes),
            transfer.remaining_seconds.map_or("unknown time".into(), |seconds| HumanDuration(
                Duration::from_secs(seconds)
            )
            .to_string()),
        ),
        (None, ApplierPhase::Applying) if replica.error.is_none() => "ok".into(),
        (None, phase) => format!("{phase:?}").to_lowercase(),
    };
    let is_too_slow = replica.catch_up_stage == CatchUpStage::CannotKeepUp;
    match replica.error.as_deref().or(is_too_slow.then_some("cannot keep up with updates")) {
        Some(error) => format!("{activity}: {error}"),
        None => activity,
    }
}

fn create_table<'a>(headings: impl IntoIterator<Item = &'a str>) -> Table {
    let mut table = Table::new();
    table.load_preset(comfy_table::presets::NOTHING).set_header(Vec::from_iter(headings));
    table
}

fn write_shards(output: &mut impl Write, status: &ClusterStatus) -> io::Result<()> {
    let mut table = create_table(["SHARD", "WRITES", "FRESH MEMBERS", "DOCUMENTS", "INDEXES"]);
    for shard in &status.node.shards {
        let members = status.members.iter().filter(|member| member.shard == Some(shard.id));
        let replicas = members.filter_map(|member| member.replication.replica.as_ref());
        let fresh_count = replicas.filter(|replica| replica.has_lease).count();
        table.add_row([
            shard.id.to_string(),
            if shard.is_suspended { "suspended" } else { "accepted" }.into(),
            format!("{fresh_count} of {}", shard.members.len()),
            DecimalBytes(shard.document_bytes).to_string(),
            shard.index_uids.join(", "),
        ]);
    }
    if !table.is_empty() {
        writeln!(output, "{}\n", table.trim_fmt())?;
    }
    for PendingShardStatus { id, members, waiting_for } in &status.node.pending_shards {
        writeln!(output, "Shard {id} ({}) is not created yet: {waiting_for}", members.join(", "))?;
    }
    for zone in &status.node.critical_zones {
        writeln!(output, "The loss of zone {} would {}", zone.name, zone.describe_effect())?;
    }
    Ok(())
}

fn write_repairs(output: &mut impl Write, status: &RepairStatus) -> io::Result<()> {
    for Replacement { spare, member, shard, is_complete } in &status.replacements {
        let verb = if *is_complete { "has replaced" } else { "shares the position of" };
        writeln!(output, "Spare {spare} {verb} {member} in shard {shard}")?;
    }
    for member in &status.silent_members {
        let duration = HumanDuration(Duration::from_millis(member.silent_ms));
        let blocker =
            member.blocker.as_ref().map(|cause| format!(", and is not replaced: {cause}"));
        let (name, blocker) = (&member.name, blocker.unwrap_or_default());
        writeln!(output, "Member {name} has been silent for {duration}{blocker}")?;
    }
    if !status.irreplaceable_voters.is_empty() {
        let names = status.irreplaceable_voters.join(", ");
        writeln!(
            output,
            "None of {names} can be replaced until a founder is restarted with --join"
        )?;
    }
    Ok(())
}

pub(super) fn write_status(output: &mut impl Write, status: &ClusterStatus) -> io::Result<()> {
    let ClusterStatus { node, members, replication, .. } = status;
    let leader = node.leader.as_deref().unwrap_or("none (writes are refused)");
    writeln!(
        output,
        "View of {}: leader {leader}, term {}, last task {}\n",
        node.name,
        node.term,
        format_task_uid(node.last_registered_task_uid)
    )?;

    let has_shards = !node.shards.is_empty();
    let has_zones = members.iter().any(|member| member.zone.is_some());
    let optional_headings = [has_shards.then_some("SHARD"), has_zones.then_some("ZONE")];
    let headings = ["NODE", "ROLE"].into_iter().chain(optional_headings.into_iter().flatten());
    let mut table = create_table(headings.chain([
        "SAFE TO STOP",
        "APPLIED",
        "STALENESS",
        "LEASE",
        "INDEX",
        "PAYLOADS",
        "DISK FREE",
        "STATE",
    ]));
    let mut members_by_shard = Vec::from_iter(members);
    members_by_shard.sort_by_key(|member| member.shard);
    for member in members_by_shard {
        let is_idle_spare = node.repair.idle_spares.contains(&member.name);
        let role = if is_idle_spare { "spare".into() } else { format!("{:?}", member.role) };
        let mut row = vec![member.name.clone(), role.to_lowercase()];
        row.extend(has_shards.then(|| member.shard.map_or("-".into(), |id| id.to_string())));
        row.extend(has_zones.then(|| member.zone.clone().unwrap_or("-".into())));
        row.push(format_flag(member.replication.safe_to_stop));
        match &member.replication.replica {
            Some(replica) => {
                row.extend([
                    format_task_uid(replica.last_applied_task_uid),
                    if is_idle_spare { "-".into() } else { format!("{} ms", replica.staleness_ms) },
                    format_flag(replica.has_lease),
                ]);
                row.extend(
                    [replica.index_bytes, replica.payload_bytes, replica.disk_free_bytes]
                        .map(|bytes| DecimalBytes(bytes).to_string()),
                );
                row.push(match (&member.storage_error, member.is_verified) {
                    (Some(error), _) => format!("failing: {error}"),
                    (None, Some(false)) if member.role != Role::Learner => {
                        format!("{}, disk unverified", describe_activity(replica))
                    }
                    (None, _) => describe_activity(replica),
                });
            }
            None => {
                row.extend(["-"; 6].map(String::from));
                let error = member.storage_error.as_ref();
                row.push(error.map_or("unreachable".into(), |error| format!("failing: {error}")));
            }
        }
        table.add_row(row);
    }
    writeln!(output, "{}\n", table.trim_fmt())?;
    write_shards(output, status)?;
    write_repairs(output, &node.repair)?;

    writeln!(
        output,
        "Retained payloads: {} of {}",
        DecimalBytes(replication.retained_bytes),
        DecimalBytes(replication.retention_budget_bytes)
    )?;
    let reboot_warning = (node.quorum.is_one_reboot_from_outage)
        .then(|| "after one more reboot, writes would wait for a missing voter".to_owned());
    let leader = members.iter().find(|member| member.role == Role::Leader);
    let leader_replica = leader.and_then(|leader| leader.replication.replica.as_ref());
    for (name, condition) in leader_replica.iter().flat_map(|replica| &replica.impaired_members) {
        writeln!(output, "Member {name}: {}", format!("{condition:?}").to_lowercase())?;
    }
    for (label, message) in [
        ("Writes wait for", &node.quorum.waiting_for),
        ("Quorum", &reboot_warning),
        ("Forked history", &node.forked_history),
        ("Oldest unfinished batch", &replication.blockers.batch),
        ("Retention floor", &replication.blockers.retention_floor),
        ("Membership", &node.membership_blocker),
        ("Storage", &node.storage_error),
    ] {
        if let Some(message) = message {
            writeln!(output, "{label}: {message}")?;
        }
    }
    Ok(())
}
