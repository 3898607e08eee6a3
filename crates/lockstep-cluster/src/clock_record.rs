//! The cluster time that this machine last knew, kept across restarts of the process.
//!
//! To a bare majority that has restarted, one slow clock looks like a minority of fast ones. The boot
//! clock tells them apart. After a reboot it cannot, but a bare majority then accepts no write.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use lockstep_runtime::Priority;

use crate::boot_record::BootRecord;
use crate::replica::ReplicaContext;

const UPDATE_INTERVAL: Duration = Duration::from_secs(1);

/// Without a `runtime_directory` the time is kept only in memory. Never returns.
pub(crate) async fn run_clock_record(
    context: Arc<ReplicaContext>,
    runtime_directory: Option<PathBuf>,
) {
    let ReplicaContext { runtime, clock, consensus, .. } = &*context;
    let create_record = || {
        let name = format!("{:016x}.clock", consensus.get_view().node_id);
        Some(BootRecord::new(runtime, runtime_directory.as_ref()?.join(name)))
    };
    if let Some(record) = create_record() {
        let value = runtime.run_blocking(Priority::Foreground, move || record.read_value());
        let (known_time, detector) = value.await.unzip();
        clock.set_known_time(known_time);
        clock.set_step_detector(detector.unwrap_or_default());
    }
    loop {
        // A node without members has no voter to compare its clock with.
        consensus.wait_for_view(|view| !view.voter_sets.is_empty()).await;
        clock.wait_for_majority().await;
        let known_time = (clock.compute_known_time(), context.get_time());
        clock.set_known_time(Some(known_time));
        if let Some(record) = create_record() {
            let value = (known_time, clock.get_step_detector());
            runtime.run_blocking(Priority::Background, move || record.write_value(&value)).await;
        }
        tokio::time::sleep(UPDATE_INTERVAL).await;
    }
}
