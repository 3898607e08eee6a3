//! Controls the `LD_PRELOAD` library (`preload.c`) of one node through a shared file.

use std::fs::File;
use std::net::Ipv4Addr;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;
use strum::EnumCount;

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/preload.so"));

/// The 64-bit fields of `struct control`, in order.
#[derive(Clone, Copy, EnumCount)]
pub(super) enum Field {
    SourceAddress,
    ClockOffsetSeconds,
    SyncDelayMicroseconds,
    IsDiskLimited,
    FreeBytes,
    ShouldFailWallClockRead,
    SyncCount,
    FailingOperations,
}

/// Values take effect immediately and persist across restarts of the node.
pub(super) struct Preload {
    library_path: PathBuf,
    control_path: PathBuf,
    control_file: File,
}

impl Preload {
    pub fn create(directory: &Path, source_address: Ipv4Addr) -> Result<Self> {
        let library_path = directory.join("preload.so");
        std::fs::write(&library_path, LIBRARY)?;
        let control_path = directory.join("control");
        let control_file = File::create_new(&control_path)?;
        control_file.set_len((Field::COUNT * size_of::<i64>()) as u64)?;
        let preload = Self { library_path, control_path, control_file };
        preload.set_field(Field::SourceAddress, source_address.to_bits().into())?;
        Ok(preload)
    }

    pub fn set_field(&self, field: Field, value: i64) -> Result<()> {
        let offset = field as usize * size_of::<i64>();
        Ok(self.control_file.write_all_at(&value.to_ne_bytes(), offset as u64)?)
    }

    pub fn get_field(&self, field: Field) -> Result<i64> {
        let mut bytes = [0; size_of::<i64>()];
        self.control_file.read_exact_at(&mut bytes, (field as usize * size_of::<i64>()) as u64)?;
        Ok(i64::from_ne_bytes(bytes))
    }

    pub fn configure_command(&self, command: &mut Command) {
        command.env("LD_PRELOAD", &self.library_path).env("FAULT_CONTROL_FILE", &self.control_path);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn injects_clock_offset_and_disk_limit() {
        let directory = tempfile::tempdir().unwrap();
        let preload = Preload::create(directory.path(), Ipv4Addr::LOCALHOST).unwrap();
        let run_script = |script: &str| {
            let mut command = Command::new("sh");
            preload.configure_command(command.args(["-c", script]).current_dir(&directory));
            let output = command.output().unwrap();
            output.status.success().then(|| String::from_utf8(output.stdout).unwrap())
        };

        let now_seconds = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() as i64;
        preload.set_field(Field::ClockOffsetSeconds, -now_seconds).unwrap();
        assert_eq!(run_script("date -u +%Y").unwrap(), "1970\n");

        preload.set_field(Field::FreeBytes, 8192).unwrap();
        preload.set_field(Field::IsDiskLimited, 1).unwrap();
        assert!(run_script("dd if=/dev/zero of=first bs=4096 count=2").is_some());
        assert!(run_script("dd if=/dev/zero of=second bs=4096 count=1").is_none());
        assert!(run_script("rm first && dd if=/dev/zero of=second bs=4096 count=2").is_some());
    }
}
