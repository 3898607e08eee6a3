//! The side of a shard: answers questions from its documents.

mod documents;
mod facets;
mod hits;
mod state;

use lockstep_index::Version;
use lockstep_types::{ApiError, WorkContext};
use serde_bytes::Bytes;

use self::documents::{find_existing_ids, list_documents, render_documents};
use self::facets::{count_facets, count_matches, count_overlaps};
use self::hits::{find_groups, find_hits, render_hits};
use self::state::{RENDERING_UNITS, ShardState};
use super::messages::{
    Answers, Call, CalledQuery, Question, Response, create_protocol_error, decode_call,
    decode_message, encode_message, encode_with_capacity,
};
use crate::elements::run_probes;
use crate::executor::Executor;
use crate::query_set::QuerySet;
use crate::search::write_search;

/// Holds a typical page of 20 hits without reallocation.
const INITIAL_RESPONSE_BYTES: usize = 16 << 10;
/// Covers what a reply adds to the bytes of its answers, in most cases.
const REPLY_HEADER_BYTES: usize = 256;

/// Returns the reply to `call`, which may hold errors. `version` belongs to the called shard, and has
/// the same batches as that of the coordinator.
pub fn execute_partial_search(version: &Version, call: &[u8], work: &WorkContext) -> Vec<u8> {
    let reply = decode_call(call).and_then(|call| match call {
        Call::Whole(request) if !request.is_local(version) => {
            Err(create_protocol_error("the call is for another shard"))
        }
        Call::Whole(request) => {
            let mut output = Vec::with_capacity(INITIAL_RESPONSE_BYTES);
            let summaries = request.execute(version, work, &mut output)?;
            let response = Response { summaries, json: Bytes::new(&output) };
            Ok(encode_with_capacity(&Ok::<_, ()>(response), output.len() + REPLY_HEADER_BYTES))
        }
        Call::Questions { queries, questions } => {
            answer_questions(version, &queries, &questions, work)
        }
    });
    reply.unwrap_or_else(|error| encode_message(&Err::<(), _>(error)))
}

fn answer_questions(
    version: &Version,
    called: &[CalledQuery<'_>],
    questions: &[&Bytes],
    work: &WorkContext,
) -> Result<Vec<u8>, ApiError> {
    let questions: Vec<Question> =
        questions.iter().map(|bytes| decode_message(bytes)).collect::<Result<_, _>>()?;
    let queries =
        QuerySet::open_resolved(version, called.iter().map(|it| (it.index_uid, &*it.request)));
    let rendering_work = WorkContext::new(RENDERING_UNITS);
    let mut state = ShardState::new((version, &queries, called), work, &rendering_work);
    let answers = Vec::from_iter(questions.iter().map(|it| answer_question(&mut state, it)));
    let answer_bytes: usize = answers.iter().flatten().map(Vec::len).sum();
    let assumptions = state.into_assumptions();
    let answers = answers.iter().map(|it| it.as_deref().map(Bytes::new).map_err(ApiError::clone));
    let reply = Answers { assumptions, answers: answers.collect() };
    Ok(encode_with_capacity(&Ok::<_, ()>(reply), answer_bytes + REPLY_HEADER_BYTES))
}

fn answer_question<'a>(
    state: &mut ShardState<'a>,
    question: &'a Question<'a>,
) -> Result<Vec<u8>, ApiError> {
    match question {
        Question::Search { position } => {
            let (query, mut output) =
                (state.begin_query(*position)?, Vec::with_capacity(INITIAL_RESPONSE_BYTES));
            let summaries = vec![write_search(&mut state.context, query, &mut output)?];
            state.add_rendered_bytes(output.len())?;
            let response = Response { summaries, json: Bytes::new(&output) };
            Ok(encode_with_capacity(&response, output.len() + REPLY_HEADER_BYTES))
        }
        Question::FacetPaths { position, patterns } => {
            let query = state.begin_query(*position)?;
            Ok(encode_message(&state.context.resolve_facet_paths(query, patterns)?))
        }
        Question::Hits(question) => find_hits(state, question),
        Question::Render { position, hits } => render_hits(state, *position, hits),
        Question::Groups { position, path, groups, count } => {
            find_groups(state, *position, (path, groups), *count)
        }
        Question::Count(question) => count_matches(state, question),
        Question::Facets(question) => count_facets(state, question),
        Question::Overlaps { facets, values } => count_overlaps(state, facets, values),
        Question::Probes { index_uid, restrictions, probes } => {
            let (index, work) = (state.get_index(index_uid)?, state.context.work);
            Ok(encode_message(&run_probes(index, restrictions, probes, work)?))
        }
        Question::ExistingIds { index_uid, ids } => find_existing_ids(state, index_uid, ids),
        Question::Listing { index_uid, request, window, renders } => {
            list_documents(state, index_uid, request, window.clone(), *renders)
        }
        Question::Documents { index_uid, request, sequences } => {
            render_documents(state, index_uid, request, sequences)
        }
    }
}
