//! Storing an upload under a payload id on a majority (I6).
//!
//! The leader is one member among the others: its own disk is never waited for by itself.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::join_all;
use lockstep_types::{NodeId, PayloadId, PayloadRef, VerifiedPayload};
use tokio::sync::mpsc;
use tokio::time::timeout;

use crate::local::space::{Reserve, estimate_checkpoint_bytes};
use crate::messages::call_peer;
use crate::messages::{GroupRecord, StorePayload, StoreStatus, UploadContent};
use crate::relay::join_upload;
use crate::upload::is_recipient;
use crate::{PayloadError, PayloadStore, UploadDescriptor, compute_hash};

const NON_VOTER_FAN_OUT: usize = 6;

impl PayloadStore {
    /// Stores `upload` as `id` on every voter and recipient, and returns once a majority of each of
    /// `voter_sets` has fsynced it (I6). After an error the caller closes `id`. `may_use_reserve` is
    /// for deletions, which free space: it lets one be stored on a nearly full disk.
    pub async fn store_on_majority(
        &self,
        id: PayloadId,
        upload: &UploadDescriptor,
        voter_sets: &[BTreeSet<NodeId>],
        may_use_reserve: bool,
    ) -> Result<PayloadRef, PayloadError> {
        let payload = upload.build_reference(id);
        let is_selected = |id| is_recipient(&upload.recipient_ids, id);
        self.store_content(payload, &upload.content, is_selected, voter_sets, may_use_reserve)
            .await?;
        Ok(payload)
    }

    /// Like [`Self::store_on_majority`] for several inline uploads, with one message for each
    /// member. A member counts only if it has stored all of them.
    pub async fn store_group_on_majority(
        &self,
        uploads: &[(PayloadId, &UploadDescriptor)],
        voter_sets: &[BTreeSet<NodeId>],
    ) -> Result<(), PayloadError> {
        let records = Vec::<GroupRecord>::from_iter(uploads.iter().map(|(id, upload)| {
            let UploadContent::Inline(bytes) = &upload.content else {
                panic!("upload {id} of a group is not inline")
            };
            (upload.build_reference(*id), &bytes[..])
        }));
        let Some(&(first_payload, _)) = records.first() else { return Ok(()) };
        let bytes = postcard::to_stdvec(&records).expect("the records have a known length");
        let is_selected = |id| uploads.iter().any(|(_, it)| is_recipient(&it.recipient_ids, id));
        self.store_content(
            first_payload,
            &UploadContent::Group(bytes.into()),
            is_selected,
            voter_sets,
            false,
        )
        .await
    }

    async fn store_content(
        &self,
        payload: PayloadRef,
        content: &UploadContent,
        is_selected: impl Fn(NodeId) -> bool,
        voter_sets: &[BTreeSet<NodeId>],
        may_use_reserve: bool,
    ) -> Result<(), PayloadError> {
        let members = self.get_members();
        let is_voter = |id: &NodeId| voter_sets.iter().any(|voters| voters.contains(id));
        let (voter_ids, mut other_ids): (Vec<_>, Vec<_>) =
            members.peer_addresses.keys().copied().chain(members.local_id).partition(is_voter);
        other_ids.retain(|id| is_selected(*id));
        let (sender, mut results) = mpsc::unbounded_channel();
        let mut candidates = BTreeSet::from_iter(voter_ids.iter().copied());
        // The other voters share the non-voters, so the leader's work does not grow with their count.
        let relay_count =
            voter_ids.iter().filter(|id| Some(**id) != members.local_id).count().max(1);
        for (index, member_id) in voter_ids.into_iter().enumerate() {
            let share = other_ids.iter().copied().skip(index).step_by(relay_count);
            let relay_target_ids = share.filter(|_| index < relay_count).collect();
            let content = content.clone();
            let request = StorePayload {
                member_id,
                payload,
                content,
                may_use_reserve,
                is_needed: false,
                relay_target_ids,
            };
            let (store, sender) = (self.clone(), sender.clone());
            // The task outlives this call, so that the minority receives the payload too.
            tokio::spawn(async move {
                let result = store.store_on_member(&request, sender.closed()).await;
                if result.is_err() {
                    store.relay_request(&request);
                }
                let _ = sender.send((member_id, result));
            });
        }
        drop(sender);

        let mut holders = BTreeSet::new();
        let mut errors = BTreeMap::new();
        while is_quorum(voter_sets, &candidates)
            && let Some((member_id, result)) = results.recv().await
        {
            if let Err(error) = result {
                candidates.remove(&member_id);
                errors.insert(member_id, error);
            } else if holders.insert(member_id) && is_quorum(voter_sets, &holders) {
                return Ok(());
            }
        }
        Err(summarize_errors(&errors))
    }

    /// Passes `request` on to its relay targets, as a tree. A voter sends it once, because its next
    /// messages are on the path of the acknowledgement. A target that misses it fetches the payload
    /// when it needs it.
    fn relay_request(&self, request: &StorePayload) {
        let members = self.get_members();
        let is_voter = members.local_id.is_some_and(|id| members.voter_ids.contains(&id));
        let fan_out = if is_voter { 1 } else { NON_VOTER_FAN_OUT };
        let target_ids = &request.relay_target_ids;
        for ids in target_ids.chunks(target_ids.len().div_ceil(fan_out).max(1)) {
            let (member_id, relay_target_ids) = (ids[0], ids[1..].to_vec());
            let (store, content) = (self.clone(), request.content.clone());
            let request =
                StorePayload { member_id, content, is_needed: false, relay_target_ids, ..*request };
            tokio::spawn(async move {
                let result = store.store_on_member(&request, std::future::ready(())).await;
                if matches!(result, Err(PayloadError::Transfer(_))) {
                    store.relay_request(&request);
                }
            });
        }
    }

    /// `decision` completes once the result no longer matters, and the result is then meaningless.
    async fn store_on_member(
        &self,
        request: &StorePayload,
        decision: impl Future<Output = ()>,
    ) -> Result<(), PayloadError> {
        let (call_timeout, members) = (self.state.config.call_timeout, self.get_members());
        if members.local_id == Some(request.member_id) {
            self.relay_request(request);
            return self.store_locally(request.clone()).await;
        }
        let address =
            members.peer_addresses.get(&request.member_id).ok_or(PayloadError::Unavailable)?;
        let (mut request, mut decision) = (request.clone(), pin!(decision));
        loop {
            match call_peer(self, address, &request, call_timeout).await? {
                StoreStatus::Durable => return Ok(()),
                StoreStatus::InProgress => {}
                StoreStatus::Deferred => {
                    if timeout(self.state.config.get_poll_interval(), &mut decision).await.is_ok() {
                        return Ok(());
                    }
                    request.is_needed = true;
                }
            }
            request.relay_target_ids.clear();
            self.check_not_obsolete(request.payload.id)?;
        }
    }

    pub(crate) async fn handle_store(
        &self,
        request: StorePayload,
    ) -> Result<StoreStatus, PayloadError> {
        // A wiped node keeps its address. It must not be counted as the voter that it replaces.
        if self.get_members().local_id != Some(request.member_id) {
            let message = format!("the node at this address is not member {}", request.member_id);
            return Err(PayloadError::Transfer(message));
        }
        self.relay_request(&request);
        if !matches!(request.content, UploadContent::Staged(_)) {
            return self.store_locally(request).await.map(|()| StoreStatus::Durable);
        }
        if *self.state.is_catching_up.borrow() && !request.is_needed {
            return Ok(StoreStatus::Deferred);
        }
        let store = self.clone();
        let task = tokio::spawn(async move { store.store_locally(request).await });
        match timeout(self.state.config.get_poll_interval(), task).await {
            Ok(Ok(result)) => result.map(|()| StoreStatus::Durable),
            Ok(Err(error)) => Err(PayloadError::Io(error.to_string())),
            Err(_) => Ok(StoreStatus::InProgress),
        }
    }

    async fn store_locally(&self, request: StorePayload) -> Result<(), PayloadError> {
        let StorePayload { payload, content, may_use_reserve, .. } = request;
        let UploadContent::Group(bytes) = content else {
            return self.store_payload(payload, content, may_use_reserve).await;
        };
        let records: Vec<GroupRecord> = postcard::from_bytes(&bytes)
            .map_err(|error| PayloadError::Transfer(format!("the group is malformed: {error}")))?;
        let stores = records.into_iter().map(|(payload, content)| {
            let content = UploadContent::Inline(bytes.slice_ref(content));
            self.store_payload(payload, content, may_use_reserve)
        });
        join_all(stores).await.into_iter().collect()
    }

    async fn store_payload(
        &self,
        payload: PayloadRef,
        content: UploadContent,
        may_use_reserve: bool,
    ) -> Result<(), PayloadError> {
        let (files, config) = (&self.state.files, &self.state.config);
        let lock = files.lock_file(payload.id).await;
        self.check_not_obsolete(payload.id)?;
        if files.contains_file(payload.id) {
            let is_duplicate = files.get_durable_hash(payload.id) == Some(payload.hash)
                || lock.confirm_file(payload).await?;
            return if is_duplicate { Ok(()) } else { Err(PayloadError::Conflict(payload.id)) };
        }
        match content {
            UploadContent::Inline(bytes) => {
                if compute_hash(&bytes) != payload.hash {
                    return Err(PayloadError::Transfer("the content has another hash".into()));
                }
                let content = VerifiedPayload { hash: payload.hash, bytes: Arc::new(bytes) };
                lock.publish_pending_write(content.clone());
                let reserve =
                    if may_use_reserve { Reserve::default() } else { files.get_write_reserve() };
                lock.write_small_payload(content, reserve).await?;
            }
            UploadContent::Staged(announcement) => {
                let file = join_upload(self, announcement.clone());
                tokio::select! {
                    biased;
                    result = file.wait_until_durable(payload) => result?,
                    () = file.wait_for_stall(config.call_timeout) => {
                        // The origin may be paused. The lock keeps a reader from asking other peers.
                        drop(lock);
                        file.wait_until_durable(payload).await?;
                        let content = UploadContent::Staged(announcement);
                        return Box::pin(self.store_payload(payload, content, may_use_reserve)).await;
                    }
                }
                self.check_not_obsolete(payload.id)?;
                lock.link_file(file, payload).await?;
            }
            UploadContent::Group(_) => unreachable!("`store_locally` has split the group"),
        }
        files.checkpoint_bytes.fetch_add(estimate_checkpoint_bytes(payload.size_bytes), Relaxed);
        Ok(())
    }
}

fn is_quorum(voter_sets: &[BTreeSet<NodeId>], members: &BTreeSet<NodeId>) -> bool {
    !voter_sets.is_empty()
        && voter_sets.iter().all(|voters| voters.intersection(members).count() > voters.len() / 2)
}

fn summarize_errors(errors: &BTreeMap<NodeId, PayloadError>) -> PayloadError {
    if !errors.is_empty() && errors.values().all(|error| *error == PayloadError::NoSpace) {
        return PayloadError::NoSpace;
    }
    let causes: Vec<_> = errors.values().map(PayloadError::to_string).collect();
    PayloadError::NoMajority(if causes.is_empty() {
        "too few voters have a known address".into()
    } else {
        causes.join("; ")
    })
}
