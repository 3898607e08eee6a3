//! A request as its handler sees it: its route, its sender, its parameters and its body.

pub(crate) mod body;
mod read_ahead;
mod read_plan;
mod route;

use std::sync::Arc;

use bytes::Bytes;
use hyper::http::request::Parts;
use lockstep_cluster::WritePermit;
use lockstep_parameters::{FromParameter, parse_body};
use lockstep_types::{ErrorCode, WorkContext};

use self::body::{BodyReader, match_content_type};
pub(crate) use self::read_plan::{
    ReadContext, ReadFunction, ReadOutput, ReadPlan, ReadStep, run_on_version, start_read,
};
pub(crate) use self::route::{Handler, ReadParser, Route, RouteMatch};
use crate::Api;
use crate::admission::{Resource, SearchPermit, UsageGuard, get_key_share};
use crate::affinity::Affinity;
use crate::auth::{Access, Credential};
use crate::client_socket::ClientSocket;
use crate::config::MAX_REQUEST_BODY_BYTES;
use crate::connections::{BusyGuard, ConnectionState};
use crate::executor::wait_for_turn;
use crate::parameters::{Query, validate_index_uid};
use crate::response::{ApiResult, api_error};

pub(crate) struct Request {
    pub route: &'static Route,
    pub head: Parts,
    pub body: BodyReader,
    /// The `{indexUid}` path parameter, or an empty string.
    pub index_uid: String,
    /// The other path parameter, or an empty string.
    pub resource_id: String,
    /// Set by [`Self::validate_head`].
    pub query: Query,
    /// The budget of a read. It is canceled if the client disconnects.
    pub work: WorkContext,
    /// Set once a single search is parsed.
    pub affinity: Option<Affinity>,
    /// Set by [`Self::authorize`].
    pub credential: Credential,
    /// `None` for a read that another node has forwarded.
    pub connection: Option<Arc<ConnectionState>>,
    /// Whether the keys are known to be current although the node holds no lease.
    pub has_passed_key_barrier: bool,
    /// Set by [`Self::authorize`].
    pub has_exclusions: bool,
    /// Set for an admitted write with a small body, until it is submitted.
    pub write_permit: Option<WritePermit>,
    busy_guard: Option<BusyGuard>,
    usage_guard: Option<UsageGuard>,
}

/// A response body, which hyper drops once the socket has accepted its last byte.
struct GuardedBody {
    body: Bytes,
    _guards: (BusyGuard, Option<UsageGuard>),
}

impl AsRef<[u8]> for GuardedBody {
    fn as_ref(&self) -> &[u8] {
        &self.body
    }
}

impl Request {
    pub(crate) fn new(matched: RouteMatch, head: Parts, body: BodyReader) -> Self {
        let RouteMatch { route, index_uid, resource_id } = matched;
        Self {
            route,
            head,
            body,
            index_uid,
            resource_id,
            query: Query::default(),
            work: WorkContext::default(),
            affinity: None,
            credential: Credential::default(),
            connection: None,
            has_passed_key_barrier: false,
            has_exclusions: false,
            write_permit: None,
            busy_guard: None,
            usage_guard: None,
        }
    }

    fn get_path_index_uid(&self) -> Option<&str> {
        Some(self.index_uid.as_str()).filter(|index_uid| !index_uid.is_empty())
    }

    /// Whether a client's request has passed [`Self::authorize`].
    pub(crate) fn is_authorized(&self) -> bool {
        self.busy_guard.is_some()
    }

    pub(crate) fn get_client_socket(&self) -> Option<ClientSocket> {
        self.connection.as_ref().map(|connection| *connection.client_socket.lock())
    }

    /// Returns the `Idempotency-Key` of a creation that registers no task, for the resource `content`.
    pub(crate) fn build_creation_key(
        &self,
        content: &[u8],
    ) -> ApiResult<Option<lockstep_tasks::IdempotencyKey>> {
        let sender_uid = self.credential.get_key_uid();
        let header = self.get_idempotency_key()?;
        Ok(header.map(|it| lockstep_tasks::IdempotencyKey::from_header(it, sender_uid, content)))
    }

    pub(crate) fn get_idempotency_key(&self) -> ApiResult<Option<&str>> {
        let Some(header) = self.head.headers.get("idempotency-key") else { return Ok(None) };
        match str::from_utf8(header.as_bytes()) {
            Ok(key) if !key.is_empty() => Ok(Some(key)),
            _ => Err(api_error!(
                ErrorCode::BadRequest,
                "Invalid header `Idempotency-Key`: expected non-empty UTF-8 text"
            )),
        }
    }

    /// Checks the credential, and counts the request toward its key's share of the connections.
    pub(crate) fn authorize(&mut self, api: &Api) -> ApiResult<Access> {
        let Some(action) = self.route.action else { return Ok(Access::default()) };
        let (headers, index_uid) = (&self.head.headers, self.get_path_index_uid());
        let access =
            api.authenticator.authorize(headers, action, index_uid, self.has_passed_key_barrier)?;
        if let Some(usage) = access.credential.get_key_usage() {
            let limit = get_key_share(api.config.max_connections);
            self.usage_guard =
                Some(usage.try_acquire(Resource::Request, limit).ok_or_else(|| {
                    api_error!(
                        ErrorCode::TooManyRequests,
                        "This API key has {limit} open requests, its share of `--max-connections`."
                    )
                })?);
        }
        if self.busy_guard.is_none() {
            self.busy_guard = self.connection.as_ref().map(ConnectionState::mark_busy);
        }
        let resource =
            if self.route.registers_task { Resource::Upload } else { Resource::ReadBody };
        self.body.set_sender(access.credential.clone(), resource);
        self.credential = access.credential.clone();
        self.has_exclusions = access.has_exclusions();
        Ok(access)
    }

    /// Ends an authorized request. Its connection is not evicted, and counts toward its key's share,
    /// until the returned `body` is sent.
    pub(crate) fn hold_connection_until_sent(self, body: Bytes) -> Bytes {
        let Some(busy_guard) = self.busy_guard else { return body };
        busy_guard.record_response();
        Bytes::from_owner(GuardedBody { body, _guards: (busy_guard, self.usage_guard) })
    }

    /// Refuses a read that the search queue would refuse.
    pub(crate) fn check_search_capacity(&self, api: &Api) -> ApiResult<()> {
        api.search_admission.check_capacity(self.credential.get_sender())
    }

    /// Waits until the read may execute. While the permit is held, a disconnection cancels `work`.
    /// `has_waited` tells that the read was blocked on its `minTaskUid`.
    pub(crate) fn acquire_search_permit<'a>(
        &'a self,
        api: &'a Api,
        has_waited: bool,
    ) -> impl Future<Output = ApiResult<SearchPermit<'a>>> + Send {
        let affinity = self.affinity;
        let (credential, connection, work) = (&self.credential, &self.connection, &self.work);
        async move {
            let sender = credential.get_sender();
            let admission =
                api.search_admission.acquire_permit_with_affinity(sender, has_waited, affinity);
            let mut permit = wait_for_turn(admission).await?;
            api.authenticator.check_validity(credential)?;
            if let Some(connection) = connection {
                permit.cancel_on_disconnect(connection.socket, work);
            }
            Ok(permit)
        }
    }

    /// Checks the index uid, the content type and the query parameter names against the route.
    pub(crate) fn validate_head(&mut self) -> ApiResult<()> {
        self.get_path_index_uid().map_or(Ok(()), validate_index_uid)?;
        if !self.route.content_types.is_empty() {
            match_content_type(&self.head.headers, self.route.content_types)?;
        }
        // Health checkers and browsers append cache-busting parameters to public routes.
        if let (Some(query_string), Some(_)) = (self.head.uri.query(), self.route.action) {
            self.query = Query::parse(query_string, &self.route.query_parameters)?;
        }
        Ok(())
    }

    pub(crate) async fn read_parameters<T: FromParameter>(&mut self) -> ApiResult<T> {
        parse_body(&self.body.read_json_text(MAX_REQUEST_BODY_BYTES).await?)
    }
}
