//! `POST /cluster/trust-disk`.

use schemars::JsonSchema;
use serde::Serialize;

use crate::Api;
use crate::auth::Access;
use crate::request::Request;
use crate::response::{ApiResult, respond_ok};

#[derive(Serialize, JsonSchema)]
pub(super) struct TrustedNode {
    name: String,
}

pub(super) async fn trust_disk(api: &Api, _: &mut Request, _: &Access) -> ApiResult {
    api.call_node(|node| async move { node.replica().trust_disk().await }).await?;
    respond_ok(&TrustedNode { name: api.node.config().name.clone() })
}
