//! Interprets the texts of a request with the findings of all partitions.

use lockstep_types::ApiError;

use super::exchange::{Calls, Exchange, Inquiry};
use crate::elements::Finding;
use crate::partial::messages::Question;
use crate::query_set::QuerySet;

/// Gives `queries` their interpretations, or returns the calls that those still need.
pub(super) fn interpret_queries(
    exchange: &Exchange,
    queries: &QuerySet<'_>,
    cluster_version: u32,
) -> Result<Option<Calls>, ApiError> {
    let mut inquiry = Inquiry::new(exchange, std::iter::empty());
    queries.interpret_all(|query, probes| {
        let mut findings = Vec::from_iter(probes.iter().map(|_| Finding::default()));
        if probes.iter().any(|probe| probe.get_min_cluster_version() > cluster_version) {
            return Ok(findings);
        }
        let (index_uid, restrictions) =
            (query.index_uid, query.request.restrictions.clone().into());
        let question = Question::Probes { index_uid, restrictions, probes };
        let answers =
            inquiry.ask_shards::<Vec<Finding>>(&query.index.list_read_shards(), &[], &question)?;
        for (_, answer) in answers.into_iter().flatten() {
            findings.iter_mut().zip(answer).for_each(|(sum, finding)| sum.add_finding(finding));
        }
        Ok(findings)
    });
    inquiry.finish()
}
