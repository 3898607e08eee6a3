//! Selects the result of a batch from the results that replicas report.

use lockstep_types::{BatchResult, TaskOutcome};

use crate::replica::{Agreement, find_agreement_by};

/// Error messages are not compared, because releases may word them differently.
fn is_equivalent(left: &BatchResult, right: &BatchResult) -> bool {
    let get_code = |outcome: &TaskOutcome| outcome.error.as_ref().map(|error| error.code);
    let is_same_outcome = |(left, right): (&TaskOutcome, &TaskOutcome)| {
        get_code(left) == get_code(right) && left.details_json == right.details_json
    };
    left.position == right.position
        && left.outcomes.len() == right.outcomes.len()
        && left.outcomes.iter().zip(&right.outcomes).all(is_same_outcome)
}

/// `results` has one result for each node that has reported.
pub(super) fn find_agreement<'a>(
    results: impl IntoIterator<Item = &'a BatchResult>,
    min_report_count: usize,
) -> Agreement<'a, BatchResult> {
    find_agreement_by(results, min_report_count, is_equivalent)
}

#[cfg(test)]
mod tests {
    use lockstep_types::{ApiError, AppliedPosition, Digest, ErrorCode};

    use super::*;

    fn create_result(code: ErrorCode, message: &str) -> BatchResult {
        let error = Some(ApiError::new(code, message));
        BatchResult {
            position: AppliedPosition { batch_uid: 0, task_uid: 0, digest: Digest([0; 32]) },
            outcomes: vec![TaskOutcome { error, ..TaskOutcome::default() }],
        }
    }

    #[test]
    fn everything_but_the_error_message_is_compared() {
        let result = create_result(ErrorCode::MissingDocumentId, "old wording");
        let reworded = create_result(ErrorCode::MissingDocumentId, "new wording");
        assert_eq!(find_agreement([&result, &reworded], 2), Agreement::Agreed(&result));
        let changes: [fn(&mut BatchResult); 5] = [
            |result| *result = create_result(ErrorCode::InvalidDocumentId, "old wording"),
            |result| result.outcomes[0].error = None,
            |result| result.outcomes[0].details_json = Some("{}".into()),
            |result| result.outcomes.clear(),
            |result| result.position.digest.0[0] = 1,
        ];
        for change in changes {
            let mut other = result.clone();
            change(&mut other);
            assert_eq!(find_agreement([&result, &other], 1), Agreement::Tie);
            assert_eq!(find_agreement([&other, &result, &result], 2), Agreement::Agreed(&result));
        }
        assert_eq!(find_agreement([&result], 2), Agreement::TooFewReports);
    }
}
