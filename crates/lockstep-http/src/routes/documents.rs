//! Document reads, writes and deletions.

use std::borrow::Cow;

use hyper::Method;
use hyper::header::CONTENT_TYPE;
use lockstep_cluster::TaskRequest;
use lockstep_index::filter::{Filter, parse_deletion_filter};
use lockstep_index::validate_version;
use lockstep_ingest::payload::{CharsetDecoder, PayloadValidator, WriteContext};
use lockstep_parameters::{Fields, Parameters};
use lockstep_search::{FetchRequest, FilterJson, GetDocumentRequest, ReadRequest};
use lockstep_tasks::TaskOperation;
use lockstep_types::{DocumentFormat, ErrorCode, FullFeed, IndexOperation, WriteMethod};
use serde_json::{Value, json};

use crate::Api;
use crate::auth::{Access, Action};
use crate::index_metadata::MetadataLookup;
use crate::request::body::{JSON_CONTENT_TYPE, match_content_type};
use crate::request::{ReadContext, ReadPlan, ReadStep, Request};
use crate::response::{ApiResult, api_error, serialize_json};
use crate::write::id_list::{submit_deletion, submit_deletion_body};
use crate::write::{submit_documents, submit_request, submit_task};

pub(super) const NDJSON_CONTENT_TYPE: &str = "application/x-ndjson";
const CSV_CONTENT_TYPE: &str = "text/csv";
pub(super) const DOCUMENT_CONTENT_TYPES: &[&str] =
    &[JSON_CONTENT_TYPE, NDJSON_CONTENT_TYPE, CSV_CONTENT_TYPE];

const DEFAULT_MAX_DELETED_FRACTION: f64 = 0.2;

/// The task record holds these parameters, and is limited to 2 KiB.
const MAX_FEED_FILTER_BYTES: usize = 1024;
const MAX_VERSION_BYTES: usize = 64;

#[derive(Default)]
pub(super) struct FilterDeletion {
    filter: FilterJson,
}

impl Parameters for FilterDeletion {
    fn declare_fields(&mut self, fields: &mut Fields<'_>) {
        fields
            .add("filter", &mut self.filter, ErrorCode::InvalidDocumentFilter)
            .require(ErrorCode::MissingDocumentFilter);
    }
}

fn plan_fetch(mut fetch: FetchRequest) -> ApiResult<ReadPlan> {
    Ok(ReadPlan {
        min_task: fetch.freshness,
        affinity: None,
        execute: Box::new(move |ReadContext { request, access, .. }| {
            fetch.exclude_attributes(access.get_excluded_attributes())?;
            let index_uid = request.index_uid.clone();
            ReadStep::from_request(ReadRequest::Fetch { index_uid, request: fetch })
        }),
    })
}

pub(super) fn parse_fetch_query(request: &Request, _: &[u8]) -> ApiResult<ReadPlan> {
    plan_fetch(FetchRequest::from_query_pairs(request.query.pairs())?)
}

pub(super) fn parse_fetch_body(_: &Request, body: &[u8]) -> ApiResult<ReadPlan> {
    plan_fetch(FetchRequest::from_json(body)?)
}

pub(super) fn parse_get_document(request: &Request, _: &[u8]) -> ApiResult<ReadPlan> {
    let mut options = GetDocumentRequest::from_query_pairs(request.query.pairs())?;
    Ok(ReadPlan {
        min_task: options.freshness,
        affinity: None,
        execute: Box::new(move |ReadContext { request, access, .. }| {
            options.excluded = access.get_excluded_attributes();
            let (index_uid, document_id) = (request.index_uid.clone(), request.resource_id.clone());
            ReadStep::from_request(ReadRequest::Document {
                index_uid,
                document_id,
                request: options,
            })
        }),
    })
}

/// Returns the `charset` parameter of the `Content-Type` header.
fn find_charset(request: &Request) -> Option<&str> {
    let parameters = request.head.headers.get(CONTENT_TYPE)?.to_str().ok()?.split(';');
    let mut pairs = parameters.filter_map(|parameter| parameter.split_once('='));
    let (_, label) = pairs.find(|(name, _)| name.trim().eq_ignore_ascii_case("charset"))?;
    Some(label.trim().trim_matches('"'))
}

fn parse_document_format(request: &Request) -> ApiResult<DocumentFormat> {
    let delimiter = request.query.parse_with(
        "csvDelimiter",
        ErrorCode::InvalidDocumentCsvDelimiter,
        |text| match text.as_bytes() {
            [byte] => Ok(*byte),
            _ => Err(format!("expected one ASCII character, but found `{text}`")),
        },
    )?;
    let strict_mode = request.query.parse_with(
        "csvMode",
        ErrorCode::InvalidDocumentCsvMode,
        |text| match text {
            "strict" => Ok(()),
            _ => Err(format!("expected `strict`, but found `{text}`")),
        },
    )?;
    match match_content_type(&request.head.headers, DOCUMENT_CONTENT_TYPES)? {
        CSV_CONTENT_TYPE if strict_mode.is_none() => Ok(DocumentFormat::Csv { delimiter }),
        CSV_CONTENT_TYPE => Ok(DocumentFormat::StrictCsv { delimiter }),
        content_type if delimiter.is_some() || strict_mode.is_some() => Err(api_error!(
            ErrorCode::InvalidContentType,
            "`csvDelimiter` and `csvMode` require the Content-Type `{CSV_CONTENT_TYPE}`, not \
             `{content_type}`."
        )),
        NDJSON_CONTENT_TYPE => Ok(DocumentFormat::Ndjson),
        _ => Ok(DocumentFormat::Json),
    }
}

fn copy_limited_text(text: &str, max_bytes: usize) -> Result<String, String> {
    (text.len() <= max_bytes)
        .then(|| text.to_owned())
        .ok_or_else(|| format!("the limit is {max_bytes} bytes"))
}

fn parse_version_parameter(request: &Request) -> ApiResult<Option<String>> {
    let version =
        request.query.parse_with("version", ErrorCode::InvalidDocumentVersion, |text| {
            copy_limited_text(text, MAX_VERSION_BYTES)
        })?;
    version.as_deref().map(validate_version).transpose()?;
    Ok(version)
}

fn check_deletion_filter(filter: &Value, access: &Access) -> ApiResult<()> {
    let filter = parse_deletion_filter(filter)?;
    filter.check_negated_lists()?;
    access.get_excluded_attributes().check_filter(&filter, ErrorCode::InvalidDocumentFilter)
}

/// Refuses a deletion by `filter` that would remove documents which a read does not select, while the
/// cluster version is too low for its task to fail.
async fn check_filter_during_upgrade(
    api: &Api,
    request: &mut Request,
    filter: &Value,
) -> ApiResult<()> {
    if api.node.read_state(|state| state.cluster_version()) >= Filter::EXACT_TASK_VERSION {
        return Ok(());
    }
    let (filter, index_uid) = (parse_deletion_filter(filter)?, request.index_uid.clone());
    let lookup = MetadataLookup::new(api, request, [&index_uid]);
    let error = lookup.find_validation_error(|version| {
        let index = version.indexes.get(&index_uid);
        index.map_or(Ok(()), |index| filter.check_element_conditions(index.settings()))
    });
    Box::pin(error).await?.map_or(Ok(()), Err)
}

fn parse_full_feed(request: &Request, access: &Access) -> ApiResult<Option<FullFeed>> {
    let query = &request.query;
    let deletes_missing = query.read::<bool>("deleteMissing", ErrorCode::InvalidDeleteMissing)?;
    let filter = query.parse_with("filter", ErrorCode::InvalidDocumentFilter, |text| {
        copy_limited_text(text, MAX_FEED_FILTER_BYTES)
    })?;
    let fraction =
        query.parse_with("maxDeletedFraction", ErrorCode::InvalidMaxDeletedFraction, |text| {
            let fraction =
                text.parse().ok().filter(|fraction: &f64| (0.0..=1.0).contains(fraction));
            fraction.ok_or_else(|| format!("expected a number from 0 to 1, but found `{text}`"))
        })?;
    if deletes_missing != Some(true) {
        return match (filter, fraction) {
            (None, None) => Ok(None),
            _ => Err(api_error!(
                ErrorCode::InvalidDeleteMissing,
                "The parameters `filter` and `maxDeletedFraction` require `deleteMissing=true`."
            )),
        };
    }
    if !access.allows_action(Action::DocumentsDelete) {
        return Err(api_error!(
            ErrorCode::InvalidApiKey,
            "`deleteMissing` requires a key with the action `documents.delete`."
        ));
    }
    filter.iter().try_for_each(|filter| check_deletion_filter(&filter.as_str().into(), access))?;
    let fraction = fraction.unwrap_or(DEFAULT_MAX_DELETED_FRACTION);
    Ok(Some(FullFeed { filter, max_deleted_millionths: (fraction * 1e6).round() as u32 }))
}

/// Returns the primary key of the index of `request`.
async fn fetch_primary_key(api: &Api, request: &mut Request) -> ApiResult<Option<String>> {
    let lookup = MetadataLookup::new(api, request, [&request.index_uid]);
    let version = lookup.fetch_finished_version().await?;
    Ok(version.indexes.get(&request.index_uid).and_then(|it| it.primary_key()).map(str::to_owned))
}

pub(super) async fn write_documents(
    api: &Api,
    request: &mut Request,
    access: &Access,
) -> ApiResult {
    let format = parse_document_format(request)?;
    let mut decoder = CharsetDecoder::new(find_charset(request))?;
    request.body.convert_chunks(move |chunk, is_last| {
        match decoder.decode_chunk(&chunk, is_last) {
            Cow::Borrowed(_) => chunk,
            Cow::Owned(bytes) => bytes.into(),
        }
    });
    let skip_creation = request.query.read("skipCreation", ErrorCode::InvalidSkipCreation)?;
    let is_update = request.head.method == Method::PUT;
    let full_feed = parse_full_feed(request, access)?;
    if let Some(filter) = full_feed.as_ref().and_then(|feed| feed.filter.as_deref()) {
        check_filter_during_upgrade(api, request, &filter.into()).await?;
    }
    let primary_key = request.query.get_text("primaryKey").map(str::to_owned);
    let index_primary_key = match format.is_csv() {
        true => Box::pin(fetch_primary_key(api, request)).await?,
        false => None,
    };
    let context = WriteContext {
        primary_key: index_primary_key.or(primary_key.clone()),
        deletes_missing: full_feed.is_some(),
    };
    let operation = IndexOperation::WriteDocuments {
        index_uid: request.index_uid.clone(),
        method: if is_update { WriteMethod::Update } else { WriteMethod::Replace },
        format,
        primary_key,
        skip_creation: skip_creation.unwrap_or(false),
        allow_index_creation: access.allows_action(Action::IndexesCreate),
        full_feed,
        version: parse_version_parameter(request)?,
    };
    let task = TaskRequest::new(TaskOperation::Index(operation));
    let validator = PayloadValidator::with_context(format, context);
    submit_documents(api, request, task, validator, api.config.max_payload_bytes).await
}

fn build_id_deletion(request: &Request) -> ApiResult<IndexOperation> {
    Ok(IndexOperation::DeleteDocumentsById {
        index_uid: request.index_uid.clone(),
        version: parse_version_parameter(request)?,
    })
}

pub(super) async fn delete_document(api: &Api, request: &mut Request, _: &Access) -> ApiResult {
    let ids_json = serialize_json(&[&request.resource_id]);
    let operation = build_id_deletion(request)?;
    submit_deletion(api, request, operation, ids_json.into()).await
}

pub(super) async fn delete_by_ids(api: &Api, request: &mut Request, _: &Access) -> ApiResult {
    let operation = build_id_deletion(request)?;
    submit_deletion_body(api, request, operation).await
}

pub(super) async fn delete_by_filter(
    api: &Api,
    request: &mut Request,
    access: &Access,
) -> ApiResult {
    let FilterDeletion { filter: FilterJson(filter) } = request.read_parameters().await?;
    let filter_json = filter.to_string();
    let permit = api.parse_budget.acquire_permit(&request.head, filter_json.len()).await;
    check_deletion_filter(&filter, access)?;
    check_filter_during_upgrade(api, request, &filter).await?;
    drop(permit);
    let operation = IndexOperation::DeleteDocumentsByFilter {
        index_uid: request.index_uid.clone(),
        version: parse_version_parameter(request)?,
    };
    let details =
        json!({"providedIds": 0, "deletedDocuments": null, "originalFilter": filter_json});
    let task = TaskRequest::new(TaskOperation::Index(operation));
    submit_request(api, request, task, Some(filter_json.into()), details).await
}

pub(super) async fn delete_all_documents(
    api: &Api,
    request: &mut Request,
    _: &Access,
) -> ApiResult {
    let operation = IndexOperation::DeleteAllDocuments { index_uid: request.index_uid.clone() };
    let details = json!({"deletedDocuments": null});
    submit_task(api, request, TaskOperation::Index(operation), None, details).await
}
