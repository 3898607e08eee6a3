//! Runs a read over shards in process, and compares it with that of one node.

use std::sync::Arc;

use lockstep_index::Version;
use lockstep_search::{
    MergeStep, PartialSearch, ReadRequest, ShardCall, execute_partial_search,
    merge_partial_searches,
};
use lockstep_types::{ApiError, WorkContext, WorkError};

/// The response without its processing times, and the total of each query.
pub type Outcome = Result<(String, Vec<usize>), ApiError>;

pub fn create_outcome(
    output: Vec<u8>,
    summaries: &[lockstep_search::SearchSummary],
) -> (String, Vec<usize>) {
    let text = String::from_utf8(output).unwrap();
    let mut parts = text.split(r#""processingTimeMs":"#);
    let mut response = parts.next().unwrap().to_owned();
    for part in parts {
        response.push_str(r#""processingTimeMs":0"#);
        response.push_str(part.trim_start_matches(|character: char| character.is_ascii_digit()));
    }
    (response, summaries.iter().map(|summary| summary.total_hits).collect())
}

pub fn read_one_node(version: &Version, request: &ReadRequest) -> Outcome {
    let mut output = Vec::new();
    let summaries = request.execute(version, &WorkContext::default(), &mut output)?;
    Ok(create_outcome(output, &summaries))
}

/// `versions` are by shard, and that of shard 0 coordinates. Also returns the number of rounds.
pub fn read_shards(versions: &[Arc<Version>], request: &ReadRequest) -> (Outcome, usize) {
    const MAX_ROUND_COUNT: usize = 100;
    let (mut search, mut replies, mut output) = (PartialSearch::default(), Vec::new(), Vec::new());
    for round_count in 0..MAX_ROUND_COUNT {
        let work = &WorkContext::default();
        let execute_call = |ShardCall { shard, bytes }| {
            let version = &versions[shard as usize];
            (shard, execute_partial_search(version, &bytes, &WorkContext::default()).into())
        };
        match merge_partial_searches(&mut search, &versions[0], request, replies, work, &mut output)
        {
            Ok(MergeStep::Calls(calls)) => replies = calls.into_iter().map(execute_call).collect(),
            Ok(MergeStep::Finished(summaries)) => {
                return (Ok(create_outcome(output, &summaries)), round_count);
            }
            Err(error) => return (Err(error), round_count),
        }
    }
    panic!("the read needs over {MAX_ROUND_COUNT} rounds: {request:?}");
}

/// Whether one node refuses the request for its work, of which each shard does only a part.
pub fn exceeds_budget(outcome: &Outcome) -> bool {
    let message = ApiError::from(WorkError::BudgetExceeded).message;
    outcome.as_ref().is_err_and(|error| error.message.ends_with(&message))
}
