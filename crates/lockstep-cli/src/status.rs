//! The table of `lockstep cluster status`.

use std::io::{self, Write};
use std::time::Duration;

use comfy_table::Table;
use indicatif::{DecimalBytes, HumanDuration};
use lockstep_cluster::ClusterStatus;
use lockstep_cluster::consensus::Role;
use lockstep_cluster::replica::{ApplierPhase, CatchUpStage, ReplicaStatus};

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

    let mut table = Table::new();
    table.load_preset(comfy_table::presets::NOTHING);
    table.set_header([
        "NODE",
        "ROLE",
        "SAFE TO STOP",
        "APPLIED",
        "STALENESS",
        "LEASE",
        "INDEX",
        "PAYLOADS",
        "DISK FREE",
        "STATE",
    ]);
    for member in members {
        let mut row = vec![
            member.name.clone(),
            format!("{:?}", member.role).to_lowercase(),
            format_flag(member.replication.safe_to_stop),
        ];
        match &member.replication.replica {
            Some(replica) => {
                row.extend([
                    format_task_uid(replica.last_applied_task_uid),
                    format!("{} ms", replica.staleness_ms),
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
