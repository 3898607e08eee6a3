//! Selects one result from those that replicas report.

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Agreement<'a, T> {
    Agreed(&'a T),
    TooFewReports,
    /// Results differ, and none has both enough reports and a strict plurality.
    Tie,
}

/// `results` has one result for each node that has reported.
pub(crate) fn find_agreement_by<'a, T>(
    results: impl IntoIterator<Item = &'a T>,
    min_report_count: usize,
    is_equivalent: impl Fn(&T, &T) -> bool,
) -> Agreement<'a, T> {
    let mut groups: Vec<(&T, usize)> = Vec::new();
    for result in results {
        match groups.iter_mut().find(|group| is_equivalent(group.0, result)) {
            Some(group) => group.1 += 1,
            None => groups.push((result, 1)),
        }
    }
    groups.sort_by_key(|group| group.1);
    let Some((result, report_count)) = groups.pop() else { return Agreement::TooFewReports };
    match groups.last().map_or(0, |runner_up| runner_up.1) {
        count if report_count >= min_report_count && report_count > count => {
            Agreement::Agreed(result)
        }
        0 => Agreement::TooFewReports,
        _ => Agreement::Tie,
    }
}
