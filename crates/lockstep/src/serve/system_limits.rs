//! Limits that the operating system sets for the process: open files, memory and file modes.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use lockstep_http::config::MAX_REFUSED_CONNECTION_COUNT;
use lockstep_types::MemoryBudget;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// File descriptors that clients cannot take from peers and stores, or half of a lower limit.
const RESERVED_FILE_COUNT: u64 = 4096;

/// Raises the limit of open files, and returns `max_connections` or as many as fit below it.
pub(super) fn fit_connection_limit(max_connections: usize) -> usize {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit of open files");
    }
    let file_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let limit = compute_connection_limit(file_limit);
    if limit < max_connections {
        tracing::warn!(file_limit, limit, "the limit of open files lowers --max-connections");
    }
    limit.min(max_connections)
}

fn compute_connection_limit(file_limit: u64) -> usize {
    let client_file_count = (file_limit - RESERVED_FILE_COUNT.min(file_limit / 2)) as usize;
    client_file_count.saturating_sub(MAX_REFUSED_CONNECTION_COUNT).max(1)
}

/// Returns the default budget, or half of the process's memory limit if that is less.
pub(super) fn get_default_memory_budget_bytes() -> u64 {
    let cgroups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let limit_bytes = read_cgroup_limit_bytes(Path::new("/sys/fs/cgroup"), &cgroups);
    MemoryBudget::DEFAULT_LIMIT_BYTES.min(limit_bytes.unwrap_or(u64::MAX) / 2)
}

/// Returns the lowest limit of the process's cgroup and its ancestors, under cgroup v1 or v2.
fn read_cgroup_limit_bytes(root: &Path, cgroups: &str) -> Option<u64> {
    let paths = cgroups.lines().filter_map(|line| line.splitn(3, ':').nth(2)?.strip_prefix('/'));
    let files = paths.flat_map(|path| Path::new(path).ancestors()).flat_map(|path| {
        [
            root.join(path).join("memory.max"),
            root.join("memory").join(path).join("memory.limit_in_bytes"),
        ]
    });
    files.filter_map(|file| fs::read_to_string(file).ok()?.trim().parse().ok()).min()
}

/// Closes the subdirectories that an earlier release created to other users. The data directory
/// itself may be a mount point that belongs to someone else.
pub(super) fn restrict_subdirectories(data_directory: &Path) {
    for entry in fs::read_dir(data_directory).into_iter().flatten().flatten() {
        let is_exposed = |it: fs::Metadata| it.is_dir() && it.permissions().mode() & 0o077 != 0;
        if entry.metadata().is_ok_and(is_exposed)
            && let Err(error) = fs::set_permissions(entry.path(), Permissions::from_mode(0o700))
        {
            tracing::warn!(%error, path = %entry.path().display(), "cannot restrict access");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn client_connections_leave_file_descriptors_to_peers_and_stores() {
        for (file_limit, reserved_count) in [(1024, 512), (8192, 4096), (1 << 20, 4096)] {
            let client_count = compute_connection_limit(file_limit) + MAX_REFUSED_CONNECTION_COUNT;
            assert_eq!(file_limit - client_count as u64, reserved_count);
        }
    }

    #[test]
    fn the_lowest_cgroup_limit_applies() {
        let root = tempfile::tempdir().unwrap();
        fs::create_dir_all(root.path().join("pod/container")).unwrap();
        fs::write(root.path().join("pod/container/memory.max"), "max\n").unwrap();
        assert_eq!(read_cgroup_limit_bytes(root.path(), "0::/pod/container\n"), None);
        fs::write(root.path().join("pod/memory.max"), "2048\n").unwrap();
        assert_eq!(read_cgroup_limit_bytes(root.path(), "0::/pod/container\n"), Some(2048));
    }
}
