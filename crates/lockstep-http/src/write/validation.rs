//! Validates the rest of a large document payload on several cores, while it is uploaded.

use std::pin::pin;

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt};
use lockstep_ingest::payload::PayloadValidator;
use lockstep_runtime::{Priority, Runtime};

use crate::response::ApiResult;

/// The most chunks of one job. A job takes those that have arrived, and waits for no further one.
pub(super) const MAX_JOB_CHUNK_COUNT: usize = 4;
/// This many threads check about 1.5 GB/s, which is as fast as a node stores a payload.
const MAX_CONCURRENT_JOB_COUNT: usize = 4;

/// Passes `chunks` to `validator`, and returns the document count or the first error in the payload.
pub(super) async fn validate_chunks(
    runtime: &Runtime,
    mut validator: PayloadValidator,
    chunks: impl Stream<Item = Bytes>,
) -> ApiResult<u64> {
    let mut groups = pin!(chunks.ready_chunks(MAX_JOB_CHUNK_COUNT));
    let mut checks = futures::stream::FuturesOrdered::new();
    loop {
        let group = tokio::select! {
            biased;
            Some(result) = checks.next() => {
                result?;
                continue;
            }
            group = groups.next(), if checks.len() < MAX_CONCURRENT_JOB_COUNT => group,
        };
        let Some(group) = group else {
            checks.try_collect::<()>().await?;
            return validator.finish();
        };
        let split = move || validator.split_chunks(&group).map(|records| (validator, records));
        match runtime.run_blocking(Priority::Bulk, split).await {
            Ok((next_validator, records)) => {
                validator = next_validator;
                checks.push_back(runtime.run_blocking(Priority::Bulk, || records.check_records()));
            }
            Err(error) => return checks.try_collect::<()>().await.and(Err(error)),
        }
    }
}
