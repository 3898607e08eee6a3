//! Secrets that come from a flag or from a file.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

/// A shorter master key or cluster secret can be guessed offline.
pub const MIN_SECRET_BYTES: usize = 16;

/// Returns the value of `--{flag}` or the content of `--{flag}-file`, without surrounding
/// whitespace or a byte order mark.
pub fn load_secret(flag: &str, value: Option<&str>, file: Option<&Path>) -> Result<Option<String>> {
    let text = match (value, file) {
        (Some(value), _) => value.to_owned(),
        (None, Some(file)) => std::fs::read_to_string(file)
            .with_context(|| format!("cannot read --{flag}-file {}", file.display()))?,
        (None, None) => return Ok(None),
    };
    let secret = text.trim_start_matches('\u{feff}').trim();
    ensure!(!secret.is_empty(), "--{flag} is empty");
    ensure!(!secret.contains(char::is_control), "--{flag} contains a control character");
    Ok(Some(secret.to_owned()))
}

#[derive(clap::Args)]
pub struct MasterKeyOptions {
    /// Key that grants every HTTP action. Must be equal on all nodes
    #[arg(long, value_name = "KEY", allow_hyphen_values = true)]
    master_key: Option<String>,
    /// File that holds the master key
    #[arg(long, value_name = "FILE", conflicts_with = "master_key")]
    master_key_file: Option<PathBuf>,
}

impl MasterKeyOptions {
    pub fn load_key(&self) -> Result<Option<String>> {
        load_secret("master-key", self.master_key.as_deref(), self.master_key_file.as_deref())
    }
}

#[derive(clap::Args)]
pub struct PreviousMasterKeyOptions {
    /// Key that is accepted beside the master key during a rotation, with its API key values
    #[arg(long, value_name = "KEY", allow_hyphen_values = true)]
    previous_master_key: Option<String>,
    /// File that holds the previous master key while it exists
    #[arg(long, value_name = "FILE", conflicts_with = "previous_master_key")]
    previous_master_key_file: Option<PathBuf>,
}

impl PreviousMasterKeyOptions {
    pub fn load_key(&self) -> Result<Option<String>> {
        let file = self.previous_master_key_file.as_deref().filter(|file| file.exists());
        load_secret("previous-master-key", self.previous_master_key.as_deref(), file)
    }
}
