//! Gets the write set of a write: from its submitter if that has read it, or else from its payload.

use lockstep_types::{IndexOperation, PayloadRef, UploadWriteSet, VerifiedPayload, WriteSet};

use super::Session;
use super::inversions::find_task;
use super::jobs::JobResult;
use super::schedule::Wakeup;
use crate::write::registrar::Registrar;
use crate::write::registrar::conflicts::{Conflict, Scope, WriteSetState};
use crate::write::registrar::entry::JobHandle;
use crate::write::registrar::order::{Phase, Position};
use crate::write::registrar::uploaded_set::UploadedSet;
use crate::write::upload_write_sets::{RemoteWriteSet, WriteSetSummary};

/// Reading the ids of a payload up to this size costs less than passing it to another thread.
const MAX_DIRECT_READ_BYTES: usize = 4 << 10;

pub(super) enum WriteSetEvent {
    Read(WriteSetState),
    /// The write set was read under another primary key than a pending predecessor would set.
    OtherPrimaryKey,
    Described(WriteSetSummary),
    CopyFailed,
    /// The submitter has no write set.
    Unusable,
    /// The submitter has read the write set under other rules than will apply.
    OtherRules,
    /// The answer of the submitter of the write at this position, if there is one.
    Compared(Position, Option<bool>),
}

enum Source {
    Upload(WriteSetSummary),
    Inline(VerifiedPayload),
    Stored(PayloadRef),
}

async fn read_content(
    Registrar { context, preparer, .. }: &Registrar,
    operation: &IndexOperation,
    content: VerifiedPayload,
) -> Option<WriteSet> {
    match (*content.bytes).as_ref().len() <= MAX_DIRECT_READ_BYTES {
        true => context.engine.read_write_set(operation, &content).ok()?,
        false => preparer.read_write_set(operation, content).await,
    }
}

impl<'a> Session<'a> {
    fn start_write_set_job(
        &mut self,
        position: Position,
        job: impl Future<Output = WriteSetEvent> + Send + 'a,
    ) -> futures::future::AbortHandle {
        self.jobs.start_job(async move { JobResult::WriteSet(position, job.await) })
    }

    /// Waits for the summary of the set that the submitter reads. The set is copied once it is needed.
    pub(super) fn start_fetching_summary(&mut self, position: Position) {
        let (submission, context) =
            (self.entries[&position].get_submission(), &*self.registrar.context);
        let write = self.order.get_write(position).expect("it is pending");
        let is_needed = write.footprint.scope == Scope::ListedDocuments
            && write.uploaded_set.is_none()
            && !matches!(write.footprint.write_set, WriteSetState::Read(_))
            && submission.upload.as_ref().is_none_or(|upload| !upload.is_inline());
        let Some(id) = submission.write_set_id.filter(|_| is_needed) else { return };
        let Some(address) = self.find_address(&submission.submitter) else { return };
        let remote = RemoteWriteSet { address, id };
        let source = remote.clone();
        let job = JobHandle(self.start_write_set_job(position, async move {
            let summary = source.fetch_summary(context).await;
            summary.map_or(WriteSetEvent::Unusable, WriteSetEvent::Described)
        }));
        self.order.get_write_mut(position).expect("it is pending").uploaded_set =
            Some(UploadedSet { remote, summary: None, job }.into());
    }

    pub(super) fn handle_write_set_event(&mut self, position: Position, event: WriteSetEvent) {
        let Some(write) = self.order.get_write_mut(position) else { return };
        let state = match event {
            WriteSetEvent::Described(summary) => {
                self.get_uploaded_set(position).summary = Some(summary);
                return self.order.wake_write(position);
            }
            WriteSetEvent::Unusable => return self.discard_uploaded_set(position),
            WriteSetEvent::CopyFailed => {
                return match self.has_stored_payload(position) {
                    true => self.discard_uploaded_set(position),
                    false => self.start_copying_write_set(position),
                };
            }
            WriteSetEvent::Compared(other, result) => {
                if result.is_none() && self.has_stored_payload(other) {
                    self.discard_uploaded_set(other);
                }
                return self.order.record_comparison(position, other, result);
            }
            // The set was discarded while its rules were checked.
            WriteSetEvent::Read(WriteSetState::Remote(_))
                if write.uploaded_set.as_ref().is_none_or(|it| it.summary.is_none()) =>
            {
                WriteSetState::Requested
            }
            WriteSetEvent::Read(state @ WriteSetState::Remote(_)) => {
                self.start_copying_write_set(position);
                state
            }
            WriteSetEvent::Read(state) => {
                write.uploaded_set.take_if(|_| matches!(state, WriteSetState::Read(_)));
                state
            }
            WriteSetEvent::OtherPrimaryKey => {
                write.has_other_primary_key = true;
                WriteSetState::Requested
            }
            WriteSetEvent::OtherRules => {
                write.uploaded_set = None;
                WriteSetState::Requested
            }
        };
        self.order.update_write(position, |write| write.footprint.write_set = state);
        self.entries.entry(position).and_modify(|it| it.times.delayed_since = None);
    }

    fn has_stored_payload(&self, position: Position) -> bool {
        self.entries.get(&position).is_some_and(|entry| entry.payload.is_some())
    }

    /// Leaves only the payload as the source of the write set.
    pub(super) fn discard_uploaded_set(&mut self, position: Position) {
        let Some(write) = self.order.get_write_mut(position) else { return };
        if write.uploaded_set.take().is_some()
            && matches!(write.footprint.write_set, WriteSetState::Remote(_))
        {
            self.order.update_write(position, |write| {
                write.footprint.write_set = WriteSetState::Requested
            });
        }
    }

    fn get_uploaded_set(&mut self, position: Position) -> &mut UploadedSet {
        let write = self.order.get_write_mut(position).expect("the write is in the order");
        write.uploaded_set.as_mut().expect("its submitter has a write set")
    }

    fn start_copying_write_set(&mut self, position: Position) {
        let (context, uploaded) = (&*self.registrar.context, self.get_uploaded_set(position));
        let (remote, summary) = (uploaded.remote.clone(), uploaded.summary.clone());
        let job = JobHandle(self.start_write_set_job(position, async move {
            let set = remote.fetch_set(context, summary.expect("its rules are checked")).await;
            set.map_or(WriteSetEvent::CopyFailed, |set| {
                WriteSetEvent::Read(WriteSetState::Read(Some(set)))
            })
        }));
        self.get_uploaded_set(position).job = job;
    }

    /// If `conflict` is with a set that is still being copied, asks the submitter of that set.
    pub(super) fn start_comparison(&mut self, position: Position, conflict: Conflict<Position>) {
        let (context, other) = (&*self.registrar.context, conflict.member);
        let [write, other_write] =
            [position, other].map(|it| self.order.get_write(it).expect("both are in the order"));
        let (WriteSetState::Read(Some(set)), WriteSetState::Remote(_)) =
            (&write.footprint.write_set, &other_write.footprint.write_set)
        else {
            return;
        };
        if conflict.is_certain
            || write.compared_position == Some(other)
            || set.entries().len() > UploadWriteSet::MAX_RUN_LENGTH
        {
            return;
        }
        let (set, remote) = (set.clone(), self.get_uploaded_set(other).remote.clone());
        self.order.get_write_mut(position).expect("it is pending").compared_position = Some(other);
        self.start_write_set_job(position, async move {
            WriteSetEvent::Compared(other, remote.compare_set(context, set).await)
        });
    }

    /// Reads a requested write set, once it has a source and the primary key is known.
    pub(super) fn start_reading_write_set(&mut self, position: Position, wakeup: &mut Wakeup) {
        let write = self.order.get_write(position).expect("it is runnable");
        if !matches!(write.footprint.write_set, WriteSetState::Requested) {
            return;
        }
        let registrar @ Registrar { context, preparer, .. } = self.registrar;
        let (operation, source) = if let Phase::Registered(uid) = write.phase {
            context.consensus.read_state(|state| {
                find_task(state, uid).map_or((None, None), |it| {
                    (it.operation.clone(), it.payload.map(Source::Stored))
                })
            })
        } else {
            let entry = &self.entries[&position];
            let Some(submission) = &entry.submission else { return };
            let content = submission.upload.as_ref().and_then(|upload| upload.get_inline_content());
            let summary = write.uploaded_set.as_ref().and_then(|it| it.summary.clone());
            let source = (content.map(Source::Inline).or(summary.map(Source::Upload)))
                .or(entry.payload.map(|(payload, _)| Source::Stored(payload)));
            if source.is_none() || wakeup.add_write(self.order.find_index_change(position)) {
                return;
            }
            (submission.get_index_operation().cloned(), source)
        };
        // A registered task may set the primary key, and only an index change replaces it.
        let is_current = write.index_uids.iter().all(|uid| context.engine.has_primary_key(uid))
            && self.last_index_change_uid.is_none_or(|uid| !preparer.is_task_pending(uid));
        let pending_key = match is_current || matches!(write.phase, Phase::Registered(_)) {
            true => None,
            false => match self.order.find_pending_primary_key(position) {
                Ok(key) => key,
                Err(predecessor) => {
                    wakeup.add_write(Some(predecessor));
                    return;
                }
            },
        };
        let semaphore = self.jobs.write_set_reads.clone();
        self.start_write_set_job(position, async move {
            if !(is_current || preparer.wait_for_registered_tasks().await) {
                return WriteSetEvent::Read(WriteSetState::Requested);
            }
            let state = match operation.zip(source) {
                None => WriteSetState::Read(None),
                Some((operation, Source::Upload(summary))) => {
                    let rules = context.engine.get_write_set_rules(&operation);
                    if !rules.is_some_and(|rules| summary.is_valid_for(&rules)) {
                        return WriteSetEvent::OtherRules;
                    }
                    WriteSetState::Remote(summary.primary_key)
                }
                Some((operation, Source::Inline(content))) => {
                    let _permit = semaphore.acquire().await;
                    WriteSetState::Read(read_content(registrar, &operation, content).await)
                }
                Some((operation, Source::Stored(payload))) => {
                    let _permit = semaphore.acquire().await;
                    WriteSetState::Read(match preparer.read_payload(payload).await {
                        Ok(content) => read_content(registrar, &operation, content).await,
                        Err(_) => None,
                    })
                }
            };
            match pending_key {
                Some(key) if state.get_primary_key() != Some(&key) => {
                    WriteSetEvent::OtherPrimaryKey
                }
                _ => WriteSetEvent::Read(state),
            }
        });
        self.order
            .update_write(position, |write| write.footprint.write_set = WriteSetState::Reading);
    }
}
