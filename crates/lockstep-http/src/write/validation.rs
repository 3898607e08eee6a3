//! Validates a large document payload and reads its ids, on several cores, while it is uploaded.

use std::pin::pin;

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt};
use lockstep_index::WriteSetReader;
use lockstep_ingest::payload::{PayloadValidator, StreamedDocument};
use lockstep_runtime::{Priority, Runtime};
use lockstep_types::UploadWriteSet;

use crate::response::ApiResult;

/// The most chunks of one job. A job takes those that have arrived, and waits for no further one.
pub(super) const MAX_JOB_CHUNK_COUNT: usize = 4;
/// This many threads check about 1.5 GB/s, which is as fast as a node stores a payload.
const MAX_CONCURRENT_JOB_COUNT: usize = 4;

pub(super) struct Validation {
    pub validator: PayloadValidator,
    /// `None` if the write has no write set.
    pub reader: Option<WriteSetReader>,
}

pub(super) struct ValidPayload {
    pub document_count: u64,
    pub write_set: Option<UploadWriteSet>,
}

fn create_visitor(reader: &mut Option<WriteSetReader>) -> impl FnMut(StreamedDocument) {
    move |document| reader.iter_mut().for_each(|reader| reader.add_document(document))
}

impl Validation {
    pub fn push_chunk(&mut self, chunk: &[u8]) -> ApiResult<()> {
        self.validator.visit_chunk(chunk, create_visitor(&mut self.reader))
    }

    /// `forks` are the readers of the other threads.
    pub fn finish_payload(mut self, forks: Vec<Option<WriteSetReader>>) -> ApiResult<ValidPayload> {
        let document_count =
            self.validator.visit_last_documents(create_visitor(&mut self.reader))?;
        let write_set = self.reader.and_then(|it| it.finish_write_set(forks.into_iter().flatten()));
        Ok(ValidPayload { document_count, write_set })
    }

    /// Takes the remaining `chunks`. Fails with the first error in the payload.
    pub async fn validate_chunks(
        mut self,
        runtime: &Runtime,
        chunks: impl Stream<Item = Bytes>,
    ) -> ApiResult<ValidPayload> {
        let mut groups = pin!(chunks.ready_chunks(MAX_JOB_CHUNK_COUNT));
        let mut checks = futures::stream::FuturesOrdered::new();
        let fork_reader = |_| self.reader.as_ref().map(WriteSetReader::fork_reader);
        let mut idle_readers = Vec::from_iter((0..MAX_CONCURRENT_JOB_COUNT).map(fork_reader));
        loop {
            let group = tokio::select! {
                biased;
                Some(result) = checks.next() => {
                    idle_readers.push(result?);
                    continue;
                }
                group = groups.next(), if !idle_readers.is_empty() => group,
            };
            let Some(group) = group else {
                idle_readers.extend(checks.try_collect::<Vec<_>>().await?);
                return self.finish_payload(idle_readers);
            };
            let split = move || self.validator.split_chunks(&group).map(|records| (self, records));
            match runtime.run_blocking(Priority::Bulk, split).await {
                Ok((validation, records)) => {
                    self = validation;
                    let mut reader = idle_readers.pop().expect("a group waits for a reader");
                    checks.push_back(runtime.run_blocking(Priority::Bulk, move || {
                        records.visit_records(create_visitor(&mut reader)).map(|()| reader)
                    }));
                }
                Err(error) => return checks.try_collect::<Vec<_>>().await.and(Err(error)),
            }
        }
    }
}
