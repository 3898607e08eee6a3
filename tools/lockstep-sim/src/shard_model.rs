//! The part of the model engine that only a sharded cluster uses.
//!
//! An index has a few counters, each of which belongs to one shard. A write to a *stock* index adds to
//! some of them, and fails as a whole if one would become negative. So a task can fail on one shard
//! alone, and its outcome depends on every earlier task. The checker applies the same tasks to all
//! counters at once. The digest is an XOR over the counters, so it is the same in every layout.

use std::collections::BTreeMap;

use lockstep_types::{
    ApiError, AppliedPosition, BatchDecision, BatchInput, BatchResult, BatchUid, Digest,
    EngineError, ErrorCode, IndexOperation, Placement, ShardContext, ShardId, ShardReport,
    TaskFacts, TaskOutcome, TaskUid, Verdict,
};
use serde::{Deserialize, Serialize};

use crate::model_data::{INVALID_INDEX, PANICKING_INDEX, Record, compute_hash, encode_value};

pub const STOCK_INDEX_PREFIX: &str = "stock-";
const COUNTER_COUNT: u8 = 6;

/// The existing stock indexes, each with those of its counters that are not zero.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stocks(BTreeMap<String, BTreeMap<u8, i64>>);

impl Stocks {
    /// Applies a task to the counters for which `is_owned` holds. An error changes nothing.
    pub fn apply_task(
        &mut self,
        operation: &IndexOperation,
        body_hash: Option<Digest>,
        is_owned: impl Fn(u8) -> bool,
    ) -> Result<(), ErrorCode> {
        let mut index_uids = operation.list_index_uids().into_iter();
        if operation.index_uid() == Some(INVALID_INDEX) {
            return Err(ErrorCode::MissingDocumentId);
        } else if !index_uids.all(|uid| uid.starts_with(STOCK_INDEX_PREFIX)) {
            return Ok(());
        }
        match operation {
            IndexOperation::CreateIndex { index_uid, .. } if self.0.contains_key(index_uid) => {
                return Err(ErrorCode::IndexAlreadyExists);
            }
            IndexOperation::CreateIndex { index_uid, .. } => {
                self.0.insert(index_uid.clone(), BTreeMap::new());
            }
            IndexOperation::DeleteIndex { index_uid } => {
                self.0.remove(index_uid).ok_or(ErrorCode::IndexNotFound)?;
            }
            IndexOperation::SwapIndexes { swaps } => {
                let (left, right) = swaps[0].indexes.clone();
                let counters = self.0.get(&left).cloned().zip(self.0.get(&right).cloned());
                let (left_counters, right_counters) = counters.ok_or(ErrorCode::IndexNotFound)?;
                self.0.extend([(left, right_counters), (right, left_counters)]);
            }
            IndexOperation::WriteDocuments { index_uid, .. } => {
                let mut counters = self.0.get(index_uid).cloned().unwrap_or_default();
                for number in (0..COUNTER_COUNT).filter(|number| is_owned(*number)) {
                    let byte = body_hash.expect("an owner has the payload").0[usize::from(number)];
                    *counters.entry(number).or_default() +=
                        [-2, 0, 0, 0, 0, 0, 1, 1][usize::from(byte % 8)];
                }
                counters.retain(|_, value| *value != 0);
                if counters.values().any(|value| *value < 0) {
                    return Err(ErrorCode::InvalidDocumentId);
                }
                self.0.insert(index_uid.clone(), counters);
            }
            _ => {}
        }
        Ok(())
    }

    pub fn compute_digest(&self) -> Digest {
        let counters = self.0.iter().flat_map(|(uid, it)| it.iter().map(move |pair| (uid, pair)));
        combine_digests(counters.map(|counter| compute_hash(&encode_value(&counter))))
    }
}

pub fn combine_digests(digests: impl IntoIterator<Item = Digest>) -> Digest {
    digests.into_iter().fold(Digest::default(), |left, right| {
        Digest(std::array::from_fn(|index| left.0[index] ^ right.0[index]))
    })
}

/// A task without an effect leaves the digest unchanged, because the log decides its batch alone.
pub fn extend_record_digest(digest: Digest, record: &Record) -> Digest {
    if record.content.is_some() { record.extend_digest(digest) } else { digest }
}

/// What every node has, apart from its records.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Metadata {
    record_digest: Digest,
    shard_digests: BTreeMap<ShardId, Digest>,
}

impl Metadata {
    fn compute_digest(&self) -> Digest {
        combine_digests(self.shard_digests.values().copied().chain([self.record_digest]))
    }
}

type TaskResult = Result<Record, ErrorCode>;

#[derive(Serialize, Deserialize)]
struct ReportContent {
    batch_uid: BatchUid,
    last_task_uid: TaskUid,
    /// As of the previous batch.
    metadata: Metadata,
    /// `None` for a task that does not involve the shard.
    results: Vec<Option<TaskResult>>,
    placements: BTreeMap<String, Option<Placement>>,
}

/// One replica's state from the first split on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardState {
    pub shard: ShardId,
    /// Only this shard's counters.
    stocks: Stocks,
    pub placements: BTreeMap<String, Placement>,
    metadata: Metadata,
}

impl ShardState {
    /// The state of an unsharded cluster, which has the one index `index_uid`.
    pub fn from_unsharded(position: Option<AppliedPosition>, index_uid: &str) -> Self {
        let record_digest = position.map(|position| position.digest).unwrap_or_default();
        Self {
            shard: 0,
            stocks: Stocks::default(),
            placements: BTreeMap::from([(index_uid.to_owned(), Placement::from_shard(0))]),
            metadata: Metadata { record_digest, shard_digests: BTreeMap::new() },
        }
    }

    /// Changes the counters of this shard. `wrong_content` replaces the content of the first record.
    fn apply_tasks(
        &mut self,
        batch: &BatchInput,
        context: &ShardContext,
        mut wrong_content: impl FnMut() -> Option<Digest>,
    ) -> Result<ReportContent, EngineError> {
        let is_own_split = context.split.as_ref().is_some_and(|split| split.source == self.shard);
        assert!(
            context.shard == self.shard || is_own_split,
            "a replica of shard {} gets batch {} of shard {}",
            self.shard,
            batch.uid,
            context.shard
        );
        let mut placements = self.apply_split(context);
        let mut results = Vec::new();
        for task in &batch.tasks {
            let index_uids = task.operation.iter().flat_map(IndexOperation::list_index_uids);
            let index_placements = Vec::from_iter(index_uids.map(|uid| {
                let placement = &context.placements[uid];
                let is_current = self.placements.get(uid).is_none_or(|it| it == placement);
                assert!(is_current, "task {} has an outdated placement of `{uid}`", task.uid);
                (uid, placement)
            }));
            let is_involved = index_placements.iter().any(|(_, it)| it.contains(self.shard));
            assert!(is_involved || task.payload.is_none(), "an uninvolved shard gets a payload");
            let Some(operation) = task.operation.as_ref().filter(|_| is_involved) else {
                results.push(None);
                continue;
            };
            if operation.index_uid() == Some(PANICKING_INDEX) {
                return Err(EngineError::Bug("model".into()));
            }
            let content = task.payload.as_ref().map(|it| compute_hash((*it.bytes).as_ref()));
            let is_owned = |number| index_placements[0].1.find_shard(&[number]) == self.shard;
            let result = match context.revised_tasks.get(&task.uid) {
                Some(TaskFacts(bytes)) => Err(postcard::from_bytes(bytes).expect("it has a code")),
                None => self.stocks.apply_task(operation, content, is_owned),
            };
            if result.is_ok() {
                // A swap gives each name the placement of the other.
                let new_placements = index_placements.iter().rev().map(|(_, it)| (*it).clone());
                let is_deletion = matches!(operation, IndexOperation::DeleteIndex { .. });
                for ((uid, _), placement) in index_placements.iter().zip(new_placements) {
                    placements.insert((*uid).to_owned(), Some(placement).filter(|_| !is_deletion));
                }
            }
            let content = content.map(|content| wrong_content().unwrap_or(content));
            results.push(Some(result.map(|()| Record { enqueued_at: task.enqueued_at, content })));
        }
        let last_task_uid = batch.tasks[batch.tasks.len() - 1].uid;
        let metadata = self.metadata.clone();
        Ok(ReportContent { batch_uid: batch.uid, last_task_uid, metadata, results, placements })
    }

    /// Returns every placement if the batch is a split.
    fn apply_split(&mut self, context: &ShardContext) -> BTreeMap<String, Option<Placement>> {
        let Some(split) = &context.split else { return BTreeMap::new() };
        self.shard = context.shard;
        for (uid, placement) in &mut self.placements {
            if split.moved_indexes.contains(uid) {
                placement.move_range(split.source, split.target);
            } else if split.halved_indexes.contains(uid) {
                placement.halve_range(split.source, split.target);
            }
            if let Some(counters) = self.stocks.0.get_mut(uid) {
                counters.retain(|number, _| placement.find_shard(&[*number]) == self.shard);
            }
        }
        self.placements.iter().map(|(uid, it)| (uid.clone(), Some(it.clone()))).collect()
    }

    pub fn compute_report(
        mut self,
        batch: &BatchInput,
        context: &ShardContext,
        wrong_content: impl FnMut() -> Option<Digest>,
    ) -> Result<ShardReport, EngineError> {
        let content = encode_value(&self.apply_tasks(batch, context, wrong_content)?);
        Ok(ShardReport { shard_digest: self.stocks.compute_digest(), content })
    }

    /// Returns the records of the batch's tasks. The digest is wrong if this replica's part is.
    pub fn apply_decision(
        &mut self,
        batch: &BatchInput,
        context: &ShardContext,
        decision: &BatchDecision,
        wrong_content: impl FnMut() -> Option<Digest>,
    ) -> Result<(Vec<Record>, BatchResult), EngineError> {
        let own_results = self.apply_tasks(batch, context, wrong_content)?.results;
        let contents: Vec<Option<Digest>> =
            postcard::from_bytes(&decision.metadata_changes).unwrap_or_default();
        let tasks = batch.tasks.iter().zip(own_results).enumerate();
        let records = Vec::from_iter(tasks.map(|(offset, (task, own_result))| {
            let content = contents.get(offset).copied().flatten();
            own_result
                .and_then(Result::ok)
                .unwrap_or(Record { enqueued_at: task.enqueued_at, content })
        }));
        for (uid, placement) in &decision.placements {
            match placement {
                Some(placement) => self.placements.insert(uid.clone(), placement.clone()),
                None => self.placements.remove(uid),
            };
        }
        let stock_uids = self.placements.keys().filter(|uid| uid.starts_with(STOCK_INDEX_PREFIX));
        let mut counters = std::mem::take(&mut self.stocks.0);
        self.stocks.0 =
            stock_uids.map(|uid| (uid.clone(), counters.remove(uid).unwrap_or_default())).collect();
        let metadata = &mut self.metadata;
        metadata.record_digest = records.iter().fold(metadata.record_digest, extend_record_digest);
        metadata.shard_digests.extend(&decision.shard_digests);
        metadata.shard_digests.insert(self.shard, self.stocks.compute_digest());
        let mut result = decision.result.clone();
        result.position.digest = metadata.compute_digest();
        Ok((records, result))
    }
}

/// Every shard assumes that a task succeeds on the others.
pub fn combine_reports(reports: &BTreeMap<ShardId, ShardReport>) -> Verdict {
    let contents: Vec<ReportContent> = (reports.values())
        .map(|report| postcard::from_bytes(&report.content).expect("the model wrote the report"))
        .collect();
    let ReportContent { batch_uid, last_task_uid, .. } = contents[0];
    let (mut metadata, task_count) = (contents[0].metadata.clone(), contents[0].results.len());
    let (mut outcomes, mut record_contents) = (Vec::new(), Vec::new());
    for (offset, task_uid) in (last_task_uid + 1 - task_count as u64..=last_task_uid).enumerate() {
        let results = Vec::from_iter(contents.iter().filter_map(|content| content.results[offset]));
        let code = results.iter().find_map(|result| result.err());
        let record = results.iter().find_map(|result| result.ok());
        if let (Some(code), Some(_)) = (code, record) {
            return Verdict::Revise { task_uid, facts: TaskFacts(encode_value(&code)) };
        }
        metadata.record_digest = record.iter().fold(metadata.record_digest, extend_record_digest);
        record_contents.push(record.and_then(|record| record.content));
        let error = code.map(|code| ApiError::new(code, "model"));
        outcomes.push(TaskOutcome { error, details_json: None });
    }
    let shard_digests = BTreeMap::from_iter(reports.iter().map(|(id, it)| (*id, it.shard_digest)));
    metadata.shard_digests.extend(&shard_digests);
    let digest = metadata.compute_digest();
    let position = AppliedPosition { batch_uid, task_uid: last_task_uid, digest };
    Verdict::Decide(BatchDecision {
        result: BatchResult { position, outcomes },
        shard_bytes: shard_digests.keys().map(|shard| (*shard, 0)).collect(),
        shard_digests,
        placements: contents.into_iter().flat_map(|content| content.placements).collect(),
        metadata_changes: encode_value(&record_contents),
    })
}
