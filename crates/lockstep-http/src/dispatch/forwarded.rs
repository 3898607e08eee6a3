//! Serves the reads that other nodes forward.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use lockstep_cluster::read::{Decline, ForwardTerms};
use lockstep_types::{ApiError, ErrorCode, WorkContext};

use super::{match_route, serve_and_record};
use crate::Api;
use crate::read::forwarded::{decode_request, encode_response};
use crate::read::is_result_of_version;
use crate::read::shards::serve_shard_call;
use crate::request::Request;
use crate::request::body::BodyReader;

/// Authorizes and answers a forwarded request like a client's.
async fn serve_request(
    api: &Api,
    message: &[u8],
    terms: ForwardTerms,
    work: WorkContext,
) -> Result<Bytes, Decline> {
    if let Some(terms) = terms.get_shard_terms() {
        return serve_shard_call(api, message, terms, &work).await;
    }
    let (head, body) = decode_request(message, terms).ok_or(Decline::Unsuitable)?;
    let matched = match_route(&head.method, head.uri.path()).or(Err(Decline::Unsuitable))?;
    let mut request = Request::new(matched, head, BodyReader::from_bytes(body));
    request.work = work;
    let response = serve_and_record(api, &mut request).await;
    let error_code = response.extensions().get::<ApiError>().map(|error| error.code);
    match (response.extensions().get::<Decline>(), error_code) {
        (Some(decline), _) => Err(*decline),
        (_, Some(ErrorCode::TooManySearchRequests)) => Err(Decline::Overloaded),
        // Every other lease holder would wait for the same shard.
        _ if terms.is_for_lease_holder() && is_result_of_version(&response) => {
            Ok(encode_response(response))
        }
        (_, Some(ErrorCode::ReplicaUnavailable)) => Err(Decline::Unsuitable),
        _ => Ok(encode_response(response)),
    }
}

pub(crate) fn register_forwarded_read_handler(api: &Arc<Api>) {
    let (weak_api, executor) = (Arc::downgrade(api), api.executor.clone());
    api.node.replica().reads.set_read_handler(Arc::new(move |message, terms| {
        let api = weak_api.upgrade().ok_or(Decline::Unsuitable);
        let work = WorkContext::default();
        // Dropping the task cannot stop a search that blocks its thread.
        let cancellation = work.cancel_on_drop();
        let task =
            executor.spawn_task(async move { serve_request(&*api?, &message, terms, work).await });
        async move {
            let _cancellation = cancellation;
            task.await.unwrap_or(Err(Decline::Failed))
        }
        .boxed()
    }));
}
