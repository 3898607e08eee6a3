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
    let limit_bytes = read_own_cgroup_memory().iter().map(|memory| memory.limit_bytes).min();
    MemoryBudget::DEFAULT_LIMIT_BYTES.min(limit_bytes.unwrap_or(u64::MAX) / 2)
}

/// Returns how much more memory the process's cgroups allow before they evict its page cache.
pub(super) fn read_free_cgroup_bytes() -> u64 {
    let get_free_bytes =
        |memory: &CgroupMemory| memory.limit_bytes.saturating_sub(memory.used_bytes);
    read_own_cgroup_memory().iter().map(get_free_bytes).min().unwrap_or(u64::MAX)
}

#[derive(Debug, PartialEq)]
struct CgroupMemory {
    limit_bytes: u64,
    /// Includes the page cache.
    used_bytes: u64,
}

fn read_own_cgroup_memory() -> Vec<CgroupMemory> {
    let cgroups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    read_cgroup_memory(Path::new("/sys/fs/cgroup"), &cgroups)
}

/// Returns each limit of the process's cgroup and its ancestors, under cgroup v1 or v2.
fn read_cgroup_memory(root: &Path, cgroups: &str) -> Vec<CgroupMemory> {
    let paths = cgroups.lines().filter_map(|line| line.splitn(3, ':').nth(2)?.strip_prefix('/'));
    let files = paths.flat_map(|path| Path::new(path).ancestors()).flat_map(|path| {
        [
            (root.join(path), "memory.max", "memory.current"),
            (root.join(path), "memory.high", "memory.current"),
            (root.join("memory").join(path), "memory.limit_in_bytes", "memory.usage_in_bytes"),
        ]
    });
    let memory = files.filter_map(|(directory, limit_name, usage_name)| {
        let read_bytes = |name| fs::read_to_string(directory.join(name)).ok()?.trim().parse().ok();
        let limit_bytes = read_bytes(limit_name)?;
        Some(CgroupMemory { limit_bytes, used_bytes: read_bytes(usage_name).unwrap_or(0) })
    });
    memory.collect()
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
    fn every_limit_of_a_cgroup_and_its_ancestors_applies() {
        let root = tempfile::tempdir().unwrap();
        let write_file = |path, text| fs::write(root.path().join(path), text).unwrap();
        let read_memory = || read_cgroup_memory(root.path(), "0::/pod/container\n");
        fs::create_dir_all(root.path().join("pod/container")).unwrap();
        write_file("pod/container/memory.max", "max\n");
        assert_eq!(read_memory(), []);
        write_file("pod/container/memory.high", "1024\n");
        write_file("pod/container/memory.current", "1000\n");
        write_file("pod/memory.max", "2048\n");
        write_file("pod/memory.current", "1500\n");
        let expected = [(1024, 1000), (2048, 1500)]
            .map(|(limit_bytes, used_bytes)| CgroupMemory { limit_bytes, used_bytes });
        assert_eq!(read_memory(), expected);
    }
}
