//! The answers that a read has received, and the questions that it still has.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use foldhash::HashMap;
use lockstep_types::{ApiError, ShardId};
use serde::Deserialize;

use super::agreement::{Agreement, Correction};
use crate::partial::messages::{
    Answers, Call, CalledQuery, Question, create_protocol_error, decode_message, encode_call,
    encode_message,
};
use crate::query_set::BoundQuery;

/// An encoded question, and the ids of the texts on whose plans its answer depends.
struct AskedQuestion {
    bytes: Vec<u8>,
    text_ids: Vec<usize>,
}

struct StoredAnswer {
    /// `None` if the question has no match in the shard.
    result: Result<Option<Bytes>, ApiError>,
    text_ids: Vec<usize>,
}

/// What a read keeps between its rounds.
#[derive(Default)]
pub(super) struct Exchange {
    /// By the encoded question.
    answers: BTreeMap<ShardId, HashMap<Vec<u8>, StoredAnswer>>,
    /// By text id, with the number of partitions.
    agreements: BTreeMap<usize, (Agreement, usize)>,
    /// The questions of the current round.
    asked: BTreeMap<ShardId, Vec<AskedQuestion>>,
}

impl Exchange {
    /// Stores the answers of a round, and drops those that rest on a wrong assumption.
    pub fn add_replies(&mut self, replies: Vec<(ShardId, Bytes)>) -> Result<(), ApiError> {
        for (shard, reply) in replies {
            let Answers { assumptions, answers } = decode_message::<Result<_, ApiError>>(&reply)??;
            let questions = self.asked.remove(&shard).filter(|it| it.len() == answers.len());
            let questions =
                questions.ok_or_else(|| create_protocol_error("the reply is for another call"))?;
            for (AskedQuestion { bytes, text_ids }, answer) in questions.into_iter().zip(answers) {
                let result = answer.map(|answer| Some(reply.slice_ref(answer)));
                self.answers
                    .entry(shard)
                    .or_default()
                    .insert(bytes, StoredAnswer { result, text_ids });
            }
            for (text_id, assumptions) in assumptions {
                if let Some((agreement, _)) = self.agreements.get_mut(&text_id) {
                    agreement.add_assumptions(shard, assumptions);
                }
            }
        }
        if let Some((shard, _)) = self.asked.pop_first() {
            return Err(create_protocol_error(format!("the reply of shard {shard} is missing")));
        }
        for (text_id, (agreement, partition_count)) in &mut self.agreements {
            for (shard, correction) in agreement.verify_assumptions(*partition_count) {
                self.answers.entry(shard).or_default().retain(|_, answer| {
                    let is_empty = correction == Correction::Empty
                        && !answer.text_ids.is_empty()
                        && answer.text_ids.iter().all(|other| other == text_id);
                    if is_empty {
                        answer.result = Ok(None);
                    }
                    is_empty || !answer.text_ids.contains(text_id)
                });
            }
        }
        Ok(())
    }

    /// Remembers the questions of `calls`, and returns the bytes for each shard.
    pub fn begin_round(&mut self, calls: Calls) -> Vec<(ShardId, Vec<u8>)> {
        for (text_id, partition_count) in calls.partition_counts {
            self.agreements.entry(text_id).or_default().1 = partition_count;
        }
        let begin_call = |(shard, questions, bytes)| {
            self.asked.insert(shard, questions);
            (shard, bytes)
        };
        calls.calls.into_iter().map(begin_call).collect()
    }
}

/// The questions of one pass that have no answer, encoded.
pub(super) struct Calls {
    calls: Vec<(ShardId, Vec<AskedQuestion>, Vec<u8>)>,
    /// By text id.
    partition_counts: Vec<(usize, usize)>,
}

#[derive(Default)]
struct OpenCall {
    questions: Vec<AskedQuestion>,
    positions: BTreeSet<usize>,
}

/// Answers the questions of one pass from an [`Exchange`], and collects the others.
pub(super) struct Inquiry<'a> {
    exchange: &'a Exchange,
    /// By position, the queries that were asked about, with their text ids.
    queries: BTreeMap<usize, (BoundQuery<'a>, usize)>,
    calls: BTreeMap<ShardId, OpenCall>,
    has_placeholders: bool,
}

impl<'a> Inquiry<'a> {
    /// `queries` are those of the request.
    pub fn new(exchange: &'a Exchange, queries: impl Iterator<Item = BoundQuery<'a>>) -> Self {
        let mut texts = HashMap::<_, Vec<BoundQuery<'a>>>::default();
        let identify_text = |query: BoundQuery<'a>| {
            let similar = texts.entry((query.index_uid, query.request.query())).or_default();
            similar.push(query);
            let first = similar.iter().find(|it| it.request.has_same_text(query.request));
            (query.position, (query, first.unwrap_or(&query).position))
        };
        let queries = queries.map(identify_text).collect();
        Self { exchange, queries, calls: BTreeMap::new(), has_placeholders: false }
    }

    pub fn has_placeholders(&self) -> bool {
        self.has_placeholders
    }

    /// Returns the answer of each of `shards`, or `None` until all have given a valid one. `question`
    /// names the queries at `positions`. A shard in which these have no match may be left out.
    pub fn ask_shards<T: Deserialize<'a>>(
        &mut self,
        shards: &[ShardId],
        positions: &[usize],
        question: &Question<'_>,
    ) -> Result<Option<Vec<(ShardId, T)>>, ApiError> {
        let is_planned = !matches!(question, Question::Search { .. } | Question::FacetPaths { .. });
        let planned = positions.iter().map(|position| self.queries[position]);
        let planned =
            planned.filter(|(query, _)| is_planned && query.index.list_read_shards().len() > 1);
        let text_ids = Vec::from_iter(planned.map(|(_, text_id)| text_id));
        let (bytes, mut answers) = (encode_message(question), Vec::with_capacity(shards.len()));
        for shard in shards {
            match self.exchange.answers.get(shard).and_then(|answers| answers.get(&bytes)) {
                Some(answer) => {
                    answers.push((*shard, answer.result.as_ref().map_err(ApiError::clone)?))
                }
                None => {
                    let call = self.calls.entry(*shard).or_default();
                    call.positions.extend(positions);
                    call.questions
                        .push(AskedQuestion { bytes: bytes.clone(), text_ids: text_ids.clone() });
                }
            }
        }
        let is_settled = |text_id| {
            self.exchange.agreements.get(text_id).is_some_and(|(it, count)| it.is_settled(*count))
        };
        if answers.len() < shards.len() || !text_ids.iter().all(is_settled) {
            self.has_placeholders = true;
            return Ok(None);
        }
        let answers = answers.into_iter().filter_map(|(shard, it)| Some((shard, it.as_ref()?)));
        let answers = answers.map(|(shard, answer)| Ok((shard, decode_message(answer)?)));
        answers.collect::<Result<_, _>>().map(Some)
    }

    /// Like [`Self::ask_shards`], for answers that are lists. Returns their concatenation.
    pub fn ask_for_items<T: Deserialize<'a>>(
        &mut self,
        shards: &[ShardId],
        positions: &[usize],
        question: &Question<'_>,
    ) -> Result<Option<Vec<T>>, ApiError> {
        let lists = self.ask_shards::<Vec<T>>(shards, positions, question)?;
        Ok(lists.map(|lists| lists.into_iter().flat_map(|(_, items)| items).collect()))
    }

    /// Returns `None` if the pass has needed no placeholder.
    pub fn finish(self) -> Result<Option<Calls>, ApiError> {
        if !self.has_placeholders {
            return Ok(None);
        } else if self.calls.is_empty() {
            return Err(create_protocol_error("a partition has not reported its plan"));
        }
        let describe_query = |position: &usize| {
            let (BoundQuery { position, index_uid, request, .. }, text_id) = self.queries[position];
            let agreement = self.exchange.agreements.get(&text_id);
            let known_outcomes = agreement.map(|(it, _)| it.list_outcomes()).unwrap_or_default();
            CalledQuery {
                position,
                index_uid,
                request: Cow::Borrowed(request),
                text_id,
                known_outcomes,
            }
        };
        let encode_questions = |(shard, OpenCall { questions, positions })| {
            let bytes = encode_call(&Call::Questions {
                queries: positions.iter().map(describe_query).collect(),
                questions: questions.iter().map(|it| serde_bytes::Bytes::new(&it.bytes)).collect(),
            });
            (shard, questions, bytes)
        };
        let count_partitions = |(query, text_id): &(BoundQuery<'_>, usize)| {
            (*text_id, query.index.list_read_shards().len())
        };
        Ok(Some(Calls {
            calls: self.calls.into_iter().map(encode_questions).collect(),
            partition_counts: self.queries.values().map(count_partitions).collect(),
        }))
    }
}
