//! Routes that combine what each member keeps in its own memory: query counts, refused writes and URLs.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lockstep_runtime::{Lane, Request as PeerRequest};
use lockstep_types::ErrorCode;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::Api;
use crate::auth::Access;
use crate::refused_writes::RefusedWrite;
use crate::request::Request;
use crate::response::{ApiResult, api_error, respond_ok};

const CALL_TIMEOUT: Duration = Duration::from_secs(1);
const DEFAULT_LIMIT: usize = 100;

#[derive(Serialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
#[schemars(rename = "{T}Report")]
pub(super) struct Report<T> {
    results: Vec<T>,
    /// The members that did not answer, and so are missing from `results`.
    unreachable_nodes: Vec<String>,
}

#[derive(Serialize, JsonSchema)]
pub(super) struct QueryCount {
    q: String,
    count: u64,
}

#[derive(Serialize, Deserialize, JsonSchema)]
pub(super) struct NodeUrl {
    name: String,
    url: String,
}

/// A question that every member answers with a list.
trait Question: PeerRequest<Response = Vec<Self::Item>> + Send + Sync + 'static {
    type Item: Send;

    fn answer_locally(&self, api: &Api) -> Vec<Self::Item>;
}

#[derive(Serialize, Deserialize)]
struct ListQueryCounts {
    index_uid: String,
    is_empty: bool,
}

impl PeerRequest for ListQueryCounts {
    type Response = Vec<(String, u64)>;
    const SERVICE: &'static str = "http.query_counts";
    const LANE: Lane = Lane::Forward;
}

impl Question for ListQueryCounts {
    type Item = (String, u64);

    fn answer_locally(&self, api: &Api) -> Vec<Self::Item> {
        api.search_log.list_query_counts(&self.index_uid, self.is_empty)
    }
}

#[derive(Serialize, Deserialize)]
struct ListRefusedWrites {}

impl PeerRequest for ListRefusedWrites {
    type Response = Vec<RefusedWrite>;
    const SERVICE: &'static str = "http.refused_writes";
    const LANE: Lane = Lane::Forward;
}

impl Question for ListRefusedWrites {
    type Item = RefusedWrite;

    fn answer_locally(&self, api: &Api) -> Vec<Self::Item> {
        api.refused_writes.list_entries()
    }
}

#[derive(Serialize, Deserialize)]
struct ListUrls {}

impl PeerRequest for ListUrls {
    type Response = Vec<NodeUrl>;
    const SERVICE: &'static str = "http.urls";
    const LANE: Lane = Lane::Forward;
}

impl Question for ListUrls {
    type Item = NodeUrl;

    /// A node that listens on every interface is named by the host of its peer address.
    fn answer_locally(&self, api: &Api) -> Vec<Self::Item> {
        let (config, address) = (api.node.config(), api.listen_address);
        let authority = match config.get_own_address().to_string().rsplit_once(':') {
            Some((host, _)) if address.ip().is_unspecified() => {
                format!("{host}:{}", address.port())
            }
            _ => address.to_string(),
        };
        let scheme = if api.config.tls.is_some() { "https" } else { "http" };
        vec![NodeUrl { name: config.name.clone(), url: format!("{scheme}://{authority}") }]
    }
}

pub(crate) fn register_services(api: &Arc<Api>) {
    fn register_question<Q: Question>(api: &Arc<Api>) {
        let weak_api = Arc::downgrade(api);
        api.node.endpoint().register_service(move |question: Q| {
            let answer = weak_api.upgrade().map(|api| question.answer_locally(&api));
            std::future::ready(answer.unwrap_or_default())
        });
    }
    register_question::<ListQueryCounts>(api);
    register_question::<ListRefusedWrites>(api);
    register_question::<ListUrls>(api);
}

async fn ask_members<Q: Question>(api: &Api, question: Q) -> Report<Q::Item> {
    let mut report =
        Report { results: question.answer_locally(api), unreachable_nodes: Vec::new() };
    let answers = api.call_node(|node| async move {
        // While a node replaces its id, two members have its name.
        let view = node.consensus().get_view();
        let members = view.members.values().filter(|member| member.name != node.config().name);
        let addresses = BTreeMap::from_iter(members.map(|member| (&member.name, &member.address)));
        join_all(addresses.into_iter().map(async |(name, address)| {
            node.endpoint().call(address, &question, CALL_TIMEOUT).await.or(Err(name.clone()))
        }))
        .await
    });
    for answer in answers.await {
        match answer {
            Ok(items) => report.results.extend(items),
            Err(name) => report.unreachable_nodes.push(name),
        }
    }
    report
}

fn read_limit(request: &Request) -> ApiResult<usize> {
    Ok(request.query.read("limit", ErrorCode::BadRequest)?.unwrap_or(DEFAULT_LIMIT))
}

pub(super) async fn list_query_counts(
    api: &Api,
    request: &mut Request,
    access: &Access,
) -> ApiResult {
    if access.has_exclusions() {
        return Err(api_error!(
            ErrorCode::InvalidApiKey,
            "A key with `excludeAttributes` or `priceLists` cannot read the queries of others."
        ));
    }
    let (index_uid, limit) = (request.index_uid.clone(), read_limit(request)?);
    let is_empty = request.query.read("empty", ErrorCode::BadRequest)?.unwrap_or(false);
    // A node that is loading its indexes still has the counts of the others.
    if let Some(version) = api.engine.get_version().filter(|_| api.node.replica().leases.is_fresh())
    {
        version.get_index(&index_uid)?;
    }
    let report = ask_members(api, ListQueryCounts { index_uid, is_empty }).await;
    let mut sums = BTreeMap::new();
    for (query, count) in report.results {
        *sums.entry(query).or_default() += count;
    }
    let mut results = Vec::from_iter(sums.into_iter().map(|(q, count)| QueryCount { q, count }));
    results.sort_by_key(|result| Reverse(result.count));
    results.truncate(limit);
    respond_ok(&Report { results, unreachable_nodes: report.unreachable_nodes })
}

pub(super) async fn list_refused_writes(api: &Api, request: &mut Request, _: &Access) -> ApiResult {
    let limit = read_limit(request)?;
    let mut report = ask_members(api, ListRefusedWrites {}).await;
    report.results.sort_by(|left, right| right.refused_at.cmp(&left.refused_at));
    report.results.truncate(limit);
    respond_ok(&report)
}

pub(super) async fn list_urls(api: &Api, _: &mut Request, _: &Access) -> ApiResult {
    respond_ok(&ask_members(api, ListUrls {}).await)
}
