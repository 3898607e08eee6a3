//! A read whose documents are on other shards: its rounds of calls, and the answer to one call.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use lockstep_cluster::lease::Freshness;
use lockstep_cluster::read::{
    Decline, OlderVersion, ReadGate, ReadVersion, ShardCalls, ShardFailure, ShardTerms,
};
use lockstep_index::Version;
use lockstep_search::{MergeStep, PartialSearch, ReadRequest, ShardCall, merge_partial_searches};
use lockstep_types::{ApiError, EngineError, ErrorCode, WorkContext};

use crate::Api;
use crate::admission::{SearchPermit, Sender, wait_until_deadline};
use crate::auth::Access;
use crate::executor::wait_for_turn;
use crate::request::{
    ReadContext, ReadOutput, ReadParser, ReadStep, Request, run_on_version, start_read,
};
use crate::response::{ApiResult, api_error};

/// Why a read has no answer at its version.
enum Interruption {
    Refused(ApiError),
    Engine(EngineError),
    Behind(OlderVersion),
}

impl From<ApiError> for Interruption {
    fn from(error: ApiError) -> Self {
        Self::Refused(error)
    }
}

impl From<ShardFailure> for Interruption {
    fn from(failure: ShardFailure) -> Self {
        match failure {
            ShardFailure::Behind(older) => Self::Behind(older),
            ShardFailure::Refused(error) => Self::Refused(error),
        }
    }
}

impl From<EngineError> for Interruption {
    fn from(error: EngineError) -> Self {
        Self::Engine(error)
    }
}

/// The read holds a search permit only while it computes, because shards that wait for each other's
/// permits would deadlock.
pub(super) struct ShardedRead<'a> {
    pub api: &'a Api,
    pub request: &'a mut Request,
    pub access: &'a Access,
    pub body: &'a [u8],
    pub parse: ReadParser,
    pub allows_stale: bool,
    /// These two change if a shard has only an older version.
    pub version: &'a mut Arc<Version>,
    pub freshness: &'a mut Freshness,
}

impl<'a> ShardedRead<'a> {
    /// Returns the response JSON, or the error that the client gets.
    pub async fn finish_read(
        mut self,
        gate: &ReadGate<'_>,
        mut step: ReadStep,
    ) -> Result<ApiResult<Vec<u8>>, EngineError> {
        let (start_time, mut is_admitted) = (Instant::now(), false);
        loop {
            let (request, finish) = match step {
                ReadStep::Finished(json) => return Ok(Ok(json)),
                ReadStep::ReadDocuments(request, finish) => (request, finish),
            };
            let next_step = match self.gather_output(gate, &request, start_time, is_admitted).await
            {
                Ok(output) => finish(&self.get_context(), &request, output).map(ReadStep::Finished),
                Err(Interruption::Behind(older)) => match self.return_to_version(older).await {
                    Ok(_permit) => run_on_version(self.api, self.version, || self.restart_read())?,
                    Err(error) => Err(error),
                },
                Err(Interruption::Refused(error)) => Err(error),
                Err(Interruption::Engine(error)) => return Err(error),
            };
            is_admitted = true;
            step = match next_step {
                Ok(step) => step,
                Err(error) => return Ok(Err(error)),
            };
        }
    }

    fn get_context(&self) -> ReadContext<'_> {
        let Self { api, request, access, version, freshness, .. } = self;
        ReadContext { api, request, access, version, freshness: **freshness }
    }

    /// Parses the read again, because its access rights depend on the version's settings.
    fn restart_read(&self) -> ApiResult<ReadStep> {
        start_read(&self.get_context(), (self.parse)(self.request, self.body)?.execute)
    }

    async fn return_to_version(&mut self, older: OlderVersion) -> ApiResult<SearchPermit<'a>> {
        let api = self.api;
        api.metrics.restarted_reads.inc();
        *self.version = api.engine.get_version_at(older.position.batch_uid).map_err(|_| {
            api_error!(
                ErrorCode::ReplicaUnavailable,
                "The read needs a shard that has only applied tasks up to {}.",
                older.position.task_uid
            )
        })?;
        *self.freshness = older.freshness;
        let sender = self.access.credential.get_sender();
        api.search_admission.acquire_permit(sender, true).await
    }

    async fn gather_output(
        &mut self,
        gate: &ReadGate<'_>,
        request: &ReadRequest,
        start_time: Instant,
        is_admitted: bool,
    ) -> Result<ReadOutput, Interruption> {
        let (api, version, work) = (self.api, &**self.version, &self.request.work);
        let read_version = ReadVersion {
            position: version.position.expect("a split has been applied"),
            freshness: *self.freshness,
            allows_stale: self.allows_stale,
        };
        let sender = self.access.credential.get_sender();
        let run_round = async |calls: Vec<ShardCall>, is_admitted| {
            let (own_calls, requests): (Vec<_>, Vec<_>) = (calls.into_iter())
                .map(|call| (call.shard, call.bytes))
                .partition(|(shard, _)| Some(*shard) == version.get_shard());
            let tenant = sender.token_hash.unwrap_or(0);
            let calls = ShardCalls { version: read_version, tenant, is_admitted, requests };
            // The other calls are sent before this node's own part blocks the thread.
            let (start_time, mut replies) = (Instant::now(), Vec::new());
            let other_replies = api.node.replica().reads.call_shards(gate, calls)?;
            for (shard, call) in own_calls {
                // Each call has its own budget, so that the answer does not depend on the node.
                let work = &WorkContext::default();
                replies.push((
                    shard,
                    execute_call(api, version, &call, sender, Admission::Own, work).await?,
                ));
            }
            replies.extend(other_replies.await?);
            api.metrics.shard_round_durations.observe(start_time.elapsed().as_secs_f64());
            Ok::<_, Interruption>(replies)
        };
        let needs_merge = request.list_shards(version).len() > 1;
        let (mut search, mut replies, mut json) =
            (PartialSearch::default(), Vec::new(), Vec::new());
        loop {
            let permit = match needs_merge && !replies.is_empty() {
                true => Some(api.search_admission.acquire_permit(sender, true).await?),
                false => None,
            };
            let is_admitted = is_admitted || !replies.is_empty();
            let merge =
                || merge_partial_searches(&mut search, version, request, replies, work, &mut json);
            let calls = match run_on_version(api, version, merge)?? {
                MergeStep::Finished(summaries) => {
                    return Ok(ReadOutput { json, summaries, start_time });
                }
                MergeStep::Calls(calls) => calls,
            };
            drop(permit);
            replies = run_round(calls, is_admitted).await?;
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Admission {
    /// The call belongs to a read that this node has admitted.
    Own,
    /// See [`ShardTerms::max_queue_duration`].
    Foreign(Option<Duration>),
}

async fn execute_call(
    api: &Api,
    version: &Version,
    call: &[u8],
    sender: Sender<'_>,
    admission: Admission,
    work: &WorkContext,
) -> Result<Bytes, Interruption> {
    let start_time = Instant::now();
    let permit =
        wait_for_turn(api.search_admission.acquire_permit(sender, admission == Admission::Own));
    let _permit = match admission {
        Admission::Foreign(Some(duration)) => {
            wait_until_deadline(permit, (start_time + duration).into()).await??
        }
        _ => permit.await?,
    };
    let wait_duration = start_time.elapsed();
    let execute = || lockstep_search::execute_partial_search(version, call, work);
    let reply = run_on_version(api, version, execute)?;
    api.metrics.shard_call_waits.observe(wait_duration.as_secs_f64());
    api.metrics.shard_call_durations.observe((start_time.elapsed() - wait_duration).as_secs_f64());
    Ok(api.search_admission.admit_response(reply)?)
}

/// Answers another node's call.
pub(crate) async fn serve_shard_call(
    api: &Api,
    message: &[u8],
    terms: ShardTerms,
    work: &WorkContext,
) -> Result<Bytes, Decline> {
    let sender =
        Sender { key_usage: None, token_hash: Some(terms.tenant).filter(|hash| *hash != 0) };
    let version = api.engine.get_version_at(terms.position.batch_uid).ok();
    let version = version
        .filter(|it| it.position == Some(terms.position) && it.get_shard() == Some(terms.shard))
        .ok_or(Decline::Unsuitable)?;
    match execute_call(
        api,
        &version,
        message,
        sender,
        Admission::Foreign(terms.max_queue_duration),
        work,
    )
    .await
    {
        Ok(reply) => Ok(reply),
        Err(Interruption::Engine(error)) => {
            api.node.replica().reads.report_failed_read(&error);
            Err(Decline::from_failure(&error))
        }
        Err(_) => Err(Decline::Overloaded),
    }
}
