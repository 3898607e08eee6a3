//! Errors that clients see, with their stable codes.

use serde::{Deserialize, Serialize};

/// An error response or the error of a failed task.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct ApiError {
    pub code: ErrorCode,
    pub message: String,
}

impl ApiError {
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Self { code, message: message.into() }
    }
}

/// Serialized by its snake_case name, so the order of variants is not part of any format.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    strum::EnumString,
    strum::IntoStaticStr,
)]
#[strum(serialize_all = "snake_case")]
#[serde(into = "&'static str", try_from = "String")]
pub enum ErrorCode {
    ApiKeyAlreadyExists,
    ApiKeyNotFound,
    BadRequest,
    BatchNotFound,
    DocumentFieldsLimitReached,
    DocumentNotFound,
    FacetSearchDisabled,
    FeatureNotEnabled,
    FeatureNotSupported,
    IdempotencyKeyReused,
    IndexAlreadyExists,
    IndexNotFound,
    IndexPrimaryKeyAlreadyExists,
    IndexPrimaryKeyMultipleCandidatesFound,
    IndexPrimaryKeyNoCandidateFound,
    Internal,
    InvalidApiKey,
    InvalidContentType,
    InvalidDocumentFields,
    InvalidDocumentFilter,
    InvalidDocumentId,
    InvalidDocumentIds,
    InvalidDocumentLimit,
    InvalidDocumentOffset,
    InvalidDocumentSort,
    InvalidFacetSearchExhaustiveFacetCount,
    InvalidFacetSearchFacetName,
    InvalidFacetSearchQuery,
    InvalidIndexUid,
    InvalidMultiSearchDistinct,
    InvalidMultiSearchFacetOrder,
    InvalidMultiSearchFacetsByIndex,
    InvalidMultiSearchFederationOptions,
    InvalidMultiSearchMaxValuesPerFacet,
    InvalidMultiSearchMergeFacets,
    InvalidMultiSearchQueryFacets,
    InvalidMultiSearchQueryPagination,
    InvalidMultiSearchQueryRankingRules,
    InvalidMultiSearchWeight,
    InvalidSearchAttributesToCrop,
    InvalidSearchAttributesToHighlight,
    InvalidSearchAttributesToRetrieve,
    InvalidSearchAttributesToSearchOn,
    InvalidSearchCropLength,
    InvalidSearchCropMarker,
    InvalidSearchDistinct,
    InvalidSearchFacets,
    InvalidSearchFilter,
    InvalidSearchHighlightPostTag,
    InvalidSearchHighlightPreTag,
    InvalidSearchHitsPerPage,
    InvalidSearchLimit,
    InvalidSearchMatchingStrategy,
    InvalidSearchOffset,
    InvalidSearchPage,
    InvalidSearchQ,
    InvalidSearchRankingScoreThreshold,
    InvalidSearchShowMatchesPosition,
    InvalidSearchShowRankingScore,
    InvalidSearchShowRankingScoreDetails,
    InvalidSearchSort,
    InvalidSettingsDictionary,
    InvalidSettingsDisplayedAttributes,
    InvalidSettingsDistinctAttribute,
    InvalidSettingsFacetSearch,
    InvalidSettingsFaceting,
    InvalidSettingsFilterableAttributes,
    InvalidSettingsNonSeparatorTokens,
    InvalidSettingsPagination,
    InvalidSettingsPartNumberAttributes,
    InvalidSettingsPrefixSearch,
    InvalidSettingsProximityPrecision,
    InvalidSettingsRankingRules,
    InvalidSettingsSearchCutoffMs,
    InvalidSettingsSearchableAttributes,
    InvalidSettingsSeparatorTokens,
    InvalidSettingsSortableAttributes,
    InvalidSettingsStopWords,
    InvalidSettingsSynonyms,
    InvalidSettingsTypoTolerance,
    InvalidSettingsWordPosition,
    MalformedPayload,
    MinTaskNotApplied,
    MissingAuthorizationHeader,
    MissingContentType,
    MissingDocumentId,
    MissingFacetSearchFacetName,
    MissingIndexUid,
    MissingMasterKey,
    MissingPayload,
    NoQuorum,
    NoSpaceLeftOnDevice,
    PayloadTooLarge,
    ReplicaUnavailable,
    TaskFailedByOperator,
    TaskNotFound,
    TooManyRequests,
    TooManySearchRequests,
    WriteOutcomeUnknown,
}

impl TryFrom<String> for ErrorCode {
    type Error = strum::ParseError;

    fn try_from(name: String) -> Result<Self, Self::Error> {
        name.parse()
    }
}

impl ErrorCode {
    pub fn as_str(self) -> &'static str {
        self.into()
    }
}
