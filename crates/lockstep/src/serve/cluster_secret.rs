//! The secrets with which peers authenticate each other, and their rotation.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use lockstep_runtime::system::ClusterSecrets;

use crate::secret::load_secret;

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Default, clap::Args)]
pub struct ClusterSecretOptions {
    /// Secret with which peers authenticate each other and encrypt. Must be equal on all nodes
    /// [default on loopback: the master key]
    #[arg(long, value_name = "SECRET", allow_hyphen_values = true)]
    cluster_secret: Option<String>,
    /// File that holds the cluster secret. It is read again when it changes
    #[arg(long, value_name = "FILE", conflicts_with = "cluster_secret")]
    cluster_secret_file: Option<PathBuf>,
    /// Secret that is accepted beside the cluster secret during a rotation
    #[arg(long, value_name = "SECRET", allow_hyphen_values = true)]
    previous_cluster_secret: Option<String>,
    /// File that holds the previous cluster secret while it exists. It is read again when it changes
    #[arg(long, value_name = "FILE", conflicts_with = "previous_cluster_secret")]
    previous_cluster_secret_file: Option<PathBuf>,
}

impl ClusterSecretOptions {
    /// Returns the cluster secret, followed by the previous one.
    pub fn load_secrets(&self) -> Result<Vec<String>> {
        let (value, file) = (self.cluster_secret.as_deref(), self.cluster_secret_file.as_deref());
        let current = load_secret("cluster-secret", value, file)?;
        let file = self.previous_cluster_secret_file.as_deref().filter(|file| file.exists());
        let previous =
            load_secret("previous-cluster-secret", self.previous_cluster_secret.as_deref(), file)?;
        anyhow::ensure!(
            current.is_some() || previous.is_none(),
            "--previous-cluster-secret requires --cluster-secret"
        );
        Ok(current.into_iter().chain(previous).collect())
    }

    /// Loads the secrets, and keeps them equal to their files. An unreadable file changes nothing.
    /// `master_keys` take their place if there are none.
    pub fn watch_secrets(self, master_keys: &[&String]) -> Result<ClusterSecrets> {
        let secrets = ClusterSecrets::default();
        if !secrets.set_secrets(&self.load_secrets()?)? {
            return Ok(ClusterSecrets::from_master_keys(master_keys)?);
        }
        if self.cluster_secret_file.is_none() && self.previous_cluster_secret_file.is_none() {
            return Ok(secrets);
        }
        let (reloaded, mut has_failed) = (secrets.clone(), false);
        let reload_secrets = move || {
            loop {
                std::thread::sleep(RELOAD_INTERVAL);
                let result = self.load_secrets().and_then(|new| Ok(reloaded.set_secrets(&new)?));
                match &result {
                    Ok(true) => tracing::info!("reloaded the cluster secrets"),
                    Err(error) if !has_failed => tracing::warn!("{error:#}; keeping the secrets"),
                    _ => {}
                }
                has_failed = result.is_err();
            }
        };
        std::thread::Builder::new().name("cluster-secret".into()).spawn(reload_secrets)?;
        Ok(secrets)
    }
}
