//! Webhooks: the leader posts finished tasks to each receiver, at least once and in order.
//!
//! - The task state has each definition, encrypted, and the first task that its receiver may lack.
//! - The leader runs one delivery loop for each webhook, on a thread that does nothing else. It reads
//!   the task history, so a receiver holds no queue and delays nothing.
//! - It logs the positions about once a second. A new leader repeats what followed the last entry.

mod addresses;
mod delivery;
mod dispatcher;
pub(crate) mod routes;
mod target;

use lockstep_tasks::{Reply, WebhookChange};

use self::addresses::AddressRule;
pub use self::addresses::parse_networks;
pub(crate) use self::dispatcher::start_dispatcher;
use crate::auth::{Access, select_derivation_key};
use crate::response::{ApiResult, api_error};
use crate::{Api, HttpConfig, WebhookTarget};

fn create_address_rule(config: &HttpConfig) -> AddressRule {
    AddressRule { allowed_networks: config.allowed_ip_networks.as_slice().into() }
}

impl WebhookTarget {
    /// Fails unless a node with `config` could send requests to the target.
    pub fn validate(&self, config: &HttpConfig) -> ApiResult<()> {
        create_address_rule(config).check_url(&self.parse_url()?).map_err(|cause| {
            api_error!(lockstep_types::ErrorCode::InvalidWebhookUrl, "Invalid `url`: {cause}.")
        })?;
        self.parse_headers().map(drop)
    }
}

/// Returns the master key that every member has, or an empty one.
async fn select_sealing_key(api: &Api) -> &str {
    select_derivation_key(api).await.unwrap_or_default()
}

/// Returns `false` if the webhook has changed since the revision that `change` replaces.
async fn commit_change(api: &Api, access: &Access, change: WebhookChange) -> ApiResult<bool> {
    let sender = access.credential.get_key_identity();
    let reply = api.call_node(|node| async move { node.update_webhook(change, sender).await });
    Ok(reply.await? != Reply::Conflict)
}
