//! What the backup commands refuse, and what a restore reports.

use anyhow::Result;
use tokio::process::Command;

#[tokio::test]
async fn backup_commands_refuse_a_url_and_create_nothing() -> Result<()> {
    let working_directory = tempfile::tempdir()?;
    for location in ["s3://bucket/catalog", "S3:/bucket", "file:///backups", "user@host:/backups"] {
        for command in [&["backup"][..], &["restore"], &["restore-index", "--index=parts"]] {
            let mut process = Command::new(env!("CARGO_BIN_EXE_lockstep"));
            process.args(command).arg(location).current_dir(&working_directory);
            let output = process.output().await?;
            let message = String::from_utf8_lossy(&output.stderr);
            assert!(!output.status.success() && message.contains("begins a URL"), "{message}");
        }
    }
    assert_eq!(std::fs::read_dir(&working_directory)?.count(), 0);
    Ok(())
}
