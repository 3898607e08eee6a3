//! The flags of `lockstep serve` that concern webhooks.

use anyhow::{Context, Result, anyhow};
use lockstep_http::{HttpConfig, WebhookTarget, parse_networks};

#[derive(clap::Args)]
pub(super) struct WebhookOptions {
    /// Networks that webhooks may reach beside global addresses, or `any`. Should be equal on all nodes
    #[arg(
        long,
        alias = "experimental-allowed-ip-networks",
        value_name = "CIDR,...",
        value_delimiter = ','
    )]
    allowed_ip_networks: Vec<String>,
    /// While this node leads, a webhook that the API cannot change has this URL
    #[arg(long, value_name = "URL")]
    task_webhook_url: Option<String>,
    /// The `Authorization` header of that webhook
    #[arg(long, value_name = "VALUE", requires = "task_webhook_url")]
    task_webhook_authorization_header: Option<String>,
}

impl WebhookOptions {
    pub(super) fn apply_to(self, config: &mut HttpConfig) -> Result<()> {
        for text in &self.allowed_ip_networks {
            let networks = parse_networks(text);
            let networks =
                networks.map_err(|cause| anyhow!("--allowed-ip-networks {text}: {cause}"))?;
            config.allowed_ip_networks.extend(networks);
        }
        if let Some(url) = self.task_webhook_url {
            let header = self.task_webhook_authorization_header;
            let headers =
                header.map(|value| ("Authorization".to_owned(), value)).into_iter().collect();
            let target = WebhookTarget { url, headers };
            target.validate(config).context("cannot use --task-webhook-url")?;
            config.task_webhook = Some(target);
        }
        Ok(())
    }
}
