//! Checks the parameters of a request against the settings of its index.

use itertools::Itertools;
use lockstep_index::filter::describe_filterable_attributes;
use lockstep_index::{RankingRule, Settings};
use lockstep_types::{ApiError, ErrorCode};

use crate::SearchRequest;
use crate::elements::{check_distinct_path, check_not_range};
use crate::facet_paths::is_filterable;
use crate::ranking::SortCriterion;

pub(crate) fn validate_request(
    settings: &Settings,
    request: &SearchRequest,
    distinct: Option<&str>,
) -> Result<(), ApiError> {
    let is_default =
        distinct == settings.distinct_attribute.as_deref() && request.distinct.is_none();
    if let Some(filter) = &request.filter {
        filter.validate(settings, ErrorCode::InvalidSearchFilter)?;
    }
    if !request.sort.is_empty() && !settings.ranking_rules.contains(&RankingRule::Sort) {
        let message = "You must specify where `sort` is listed in the rankingRules setting to use \
                       the sort parameter at search time.";
        return Err(ApiError::new(ErrorCode::InvalidSearchSort, message));
    }
    check_sortable(settings, &request.sort, ErrorCode::InvalidSearchSort)?;
    distinct.iter().try_for_each(|it| check_distinct_path(settings, &request.restrictions, it))?;
    if let Some(path) = distinct.filter(|path| !is_default && !is_filterable(settings, path)) {
        let message = format!(
            "Attribute `{path}` is not filterable and thus, cannot be used as distinct attribute. {}",
            describe_filterable_attributes(settings)
        );
        return Err(ApiError::new(ErrorCode::InvalidSearchDistinct, message));
    }
    Ok(())
}

pub(crate) fn check_sortable(
    settings: &Settings,
    criteria: &[SortCriterion],
    error_code: ErrorCode,
) -> Result<(), ApiError> {
    criteria.iter().try_for_each(|it| check_not_range(settings, &it.field, error_code))?;
    let Some(criterion) = criteria.iter().find(|criterion| !settings.is_sortable(&criterion.field))
    else {
        return Ok(());
    };
    let available = if settings.sortable_attributes.is_empty() {
        "This index does not have configured sortable attributes.".to_owned()
    } else {
        format!(
            "Available sortable attributes are: `{}`.",
            settings.sortable_attributes.iter().join(", ")
        )
    };
    Err(ApiError::new(
        error_code,
        format!("Attribute `{}` is not sortable. {available}", criterion.field),
    ))
}

pub(crate) fn add_context(error: ApiError, context: &str) -> ApiError {
    ApiError::new(error.code, format!("{context}: {}", error.message))
}

pub(crate) fn add_query_context(error: ApiError, position: usize) -> ApiError {
    add_context(error, &format!("Inside `.queries[{position}]`"))
}
