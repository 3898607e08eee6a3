//! The route table. It drives dispatch, authorization, metrics labels and the OpenAPI document.

mod backups;
mod batches;
mod cluster;
mod console;
mod disk_trust;
mod documents;
mod features;
mod indexes;
mod keys;
mod member_reports;
mod metrics;
mod search;
mod search_rules;
mod settings;
mod shards;
mod stats;
mod table;
mod task_filter;
mod tasks;

use std::sync::LazyLock;

use hyper::StatusCode;
use lockstep_cluster::ClusterStatus;
use lockstep_index::SETTING_NAMES;
use lockstep_search::{
    DocumentId, FacetSearchRequest, FetchRequest, GetDocumentRequest, MultiSearchRequest,
    SearchRequest,
};
use serde_json::{Map, Value};

pub(crate) use self::member_reports::register_services;
use self::member_reports::{NodeUrl, QueryCount, Report};
use self::table::RouteTable;
use crate::Api;
use crate::auth::Access;
use crate::auth::Action::*;
use crate::openapi::build_openapi_document;
use crate::openapi::responses::*;
use crate::parameters::{Page, Pagination};
use crate::refused_writes::RefusedWrite;
use crate::request::Handler::{self, Constant, Read, Unsupported};
use crate::request::{Request, Route};
use crate::response::{ApiResult, respond_ok};
use crate::task_object::TaskObject;

/// Wraps an `async fn(&Api, &mut Request, &Access)` as a [`Handler`].
macro_rules! call {
    ($function:path) => {
        Handler::Async(|api, request, access| Box::pin($function(api, request, access)))
    };
}

type JsonObject = Map<String, Value>;

pub(crate) static ROUTES: LazyLock<Vec<Route>> = LazyLock::new(build_route_table);

async fn get_openapi_document(_: &Api, _: &mut Request, _: &Access) -> ApiResult {
    respond_ok(&build_openapi_document(&ROUTES))
}

fn build_route_table() -> Vec<Route> {
    let mut table = RouteTable(Vec::new());
    add_search_routes(&mut table);
    add_document_routes(&mut table);
    add_index_routes(&mut table);
    add_settings_routes(&mut table);
    add_task_routes(&mut table);
    add_key_routes(&mut table);
    add_webhook_routes(&mut table);
    add_rule_routes(&mut table);
    add_cluster_routes(&mut table);
    add_unsupported_routes(&mut table);
    table.0
}

#[rustfmt::skip]
fn add_search_routes(table: &mut RouteTable) {
    table.add_to_index("POST /search", Search, Read(search::parse_search_body))
        .with_summary("Search an index")
        .with_body::<SearchRequest>()
        .with_response::<SearchResponse>();
    table.add_to_index("GET /search", Search, Read(search::parse_search_query))
        .with_summary("Search an index")
        .with_query_fields::<SearchRequest>()
        .with_response::<SearchResponse>();
    table.add("POST /multi-search", Search, Read(search::parse_multi_search))
        .with_summary("Run several searches, or one federated search, on one version")
        .with_body::<MultiSearchRequest>()
        .with_response::<MultiSearchResponse>();
    table.add_to_index("POST /facet-search", Search, Read(search::parse_facet_search))
        .with_summary("Search the values of a facet")
        .with_body::<FacetSearchRequest>()
        .with_response::<FacetSearchResponse>();
    table.add("GET /search-log", ClusterGet, call!(search::get_search_log))
        .with_summary("List the node's recent slow searches, and those that found nothing")
        .with_query(&["indexUid", "limit"])
        .with_response::<search::SearchLogObject>();
    table.add_to_index("GET /analytics/queries", StatsGet, call!(member_reports::list_query_counts))
        .with_summary("List the most frequent queries, or those without hits, over all nodes")
        .with_query(&["empty", "limit"])
        .with_response::<Report<QueryCount>>();
}

#[rustfmt::skip]
fn add_document_routes(table: &mut RouteTable) {
    use documents::*;
    table.add_to_index("GET /documents", DocumentsGet, Read(parse_fetch_query))
        .with_summary("List documents")
        .with_query_fields::<FetchRequest>()
        .with_response::<DocumentPage>();
    table.add_to_index("POST /documents/fetch", DocumentsGet, Read(parse_fetch_body))
        .with_summary("List documents")
        .with_body::<FetchRequest>()
        .with_response::<DocumentPage>();
    table.add_to_index("GET /documents/{documentId}", DocumentsGet, Read(parse_get_document))
        .with_summary("Get a document")
        .with_query_fields::<GetDocumentRequest>()
        .with_response::<Document>();
    for (route, summary) in [
        ("POST /documents", "Add or replace documents"),
        ("PUT /documents", "Add documents or update their top-level fields"),
    ] {
        table.add_to_index(route, DocumentsAdd, call!(write_documents))
            .with_task(summary)
            .with_query(&["primaryKey", "csvDelimiter", "csvMode", "customMetadata", "skipCreation"])
            .with_query(&["deleteMissing", "filter", "maxDeletedFraction", "version"])
            .with_json_body::<OneOrMany<Document>>()
            .content_types = DOCUMENT_CONTENT_TYPES;
    }
    table.add_to_index("DELETE /documents", DocumentsDelete, call!(delete_all_documents))
        .with_task("Delete all documents")
        .with_query(&["customMetadata"]);
    table.add_to_index("DELETE /documents/{documentId}", DocumentsDelete, call!(delete_document))
        .with_task("Delete a document")
        .with_query(&["customMetadata", "version"]);
    table.add_to_index("POST /documents/delete-batch", DocumentsDelete, call!(delete_by_ids))
        .with_task("Delete the documents in a JSON array of ids")
        .with_query(&["customMetadata", "version"])
        .with_body::<Vec<DocumentId>>();
    table.add_to_index("POST /documents/delete", DocumentsDelete, call!(delete_by_filter))
        .with_task("Delete the documents that match a filter")
        .with_query(&["customMetadata", "version"])
        .with_body::<FilterDeletion>();
    table.add("GET /changes", DocumentsGet, call!(crate::changes::get_changes))
        .with_summary("List the ids of the documents that finished tasks have changed")
        .with_query(crate::changes::PARAMETERS)
        .with_response::<crate::changes::ChangePageObject>();
}

#[rustfmt::skip]
fn add_index_routes(table: &mut RouteTable) {
    table.add("GET /indexes", IndexesGet, Read(indexes::parse_list_indexes))
        .with_summary("List indexes")
        .with_query(Pagination::PARAMETERS)
        .with_response::<Page<indexes::IndexObject>>();
    table.add("GET /indexes/{indexUid}", IndexesGet, Read(indexes::parse_get_index))
        .with_summary("Get an index")
        .with_response::<indexes::IndexObject>();
    table.add("POST /indexes", IndexesCreate, call!(indexes::create_index))
        .with_task("Create an index")
        .with_body::<indexes::IndexCreation>();
    table.add("PATCH /indexes/{indexUid}", IndexesUpdate, call!(indexes::update_index))
        .with_task("Set the primary key of an index, or rename it")
        .with_body::<indexes::IndexUpdate>();
    table.add("DELETE /indexes/{indexUid}", IndexesDelete, call!(indexes::delete_index))
        .with_task("Delete an index");
    table.add("POST /swap-indexes", IndexesSwap, call!(indexes::swap_indexes))
        .with_task("Swap or rename pairs of indexes atomically")
        .with_body::<Vec<indexes::SwapEntry>>();
    table.add("GET /stats", StatsGet, Read(stats::parse_global_stats))
        .with_summary("Get the statistics of all indexes")
        .with_query(stats::PARAMETERS)
        .with_response::<JsonObject>();
    table.add_to_index("GET /stats", StatsGet, Read(stats::parse_index_stats))
        .with_summary("Get the statistics of an index")
        .with_query(stats::PARAMETERS)
        .with_response::<JsonObject>();
}

#[rustfmt::skip]
fn add_settings_routes(table: &mut RouteTable) {
    use settings::*;
    for name in [None].into_iter().chain(SETTING_NAMES.iter().copied().map(Some)) {
        let (method, path) = (get_update_method(name), build_settings_path(name));
        let subject = name.map_or("the settings".to_owned(), |name| format!("`{name}`"));
        table.add_to_index(&format!("GET {path}"), SettingsGet, Read(parse_get_settings))
            .with_summary(format!("Get {subject}"))
            .build_response_schema =
                Some(Box::new(move |generator| build_settings_schema(generator, name, false)));
        table.add_to_index(&format!("{method} {path}"), SettingsUpdate, call!(update_settings))
            .with_task(format!("Update {subject}"))
            .with_body_schema(|generator| build_settings_schema(generator, name, true));
        table.add_to_index(&format!("DELETE {path}"), SettingsUpdate, call!(reset_settings))
            .with_task(format!("Reset {subject}"));
    }
}

#[rustfmt::skip]
fn add_task_routes(table: &mut RouteTable) {
    use task_filter::{FILTER_PARAMETERS, PAGE_PARAMETERS};
    table.add("GET /tasks", TasksGet, call!(tasks::list_tasks))
        .with_summary("List tasks")
        .with_query(&[tasks::SHOW_KEY_PARAMETER, tasks::IDEMPOTENCY_KEY_PARAMETER])
        .with_query(PAGE_PARAMETERS)
        .with_query(FILTER_PARAMETERS)
        .with_response::<tasks::UidPage<TaskObject>>();
    table.add("GET /tasks/stream", TasksGet, call!(crate::task_stream::open_task_stream))
        .with_summary("Follow the status changes of tasks, as server-sent events or NDJSON");
    table.add("GET /tasks/{taskUid}", TasksGet, call!(tasks::get_task))
        .with_summary("Get a task")
        .with_query(&[tasks::SHOW_KEY_PARAMETER])
        .with_response::<TaskObject>();
    table.add("GET /tasks/{taskUid}/documents", TasksGet, call!(tasks::get_task_documents))
        .with_summary("Get the documents of an unfinished task; also requires `documents.get`");
    table.add("POST /tasks/cancel", TasksCancel, call!(tasks::cancel_tasks))
        .with_task("Cancel the matching tasks that are in no batch yet")
        .with_status(StatusCode::OK)
        .with_query(FILTER_PARAMETERS);
    table.add("DELETE /tasks", TasksDelete, call!(tasks::delete_tasks))
        .with_task("Delete the matching tasks, except enqueued ones")
        .with_status(StatusCode::OK)
        .with_query(FILTER_PARAMETERS);
    table.add("GET /batches", TasksGet, call!(batches::list_batches))
        .with_summary("List the batches that contain a matching task")
        .with_query(PAGE_PARAMETERS)
        .with_query(FILTER_PARAMETERS)
        .with_response::<tasks::UidPage<batches::BatchObject>>();
    table.add("GET /batches/{batchUid}", TasksGet, call!(batches::get_batch))
        .with_summary("Get a batch")
        .with_response::<batches::BatchObject>();
}

#[rustfmt::skip]
fn add_key_routes(table: &mut RouteTable) {
    table.add("GET /keys", KeysGet, call!(keys::list_keys))
        .with_summary("List API keys")
        .with_query(Pagination::PARAMETERS)
        .with_response::<Page<keys::KeyObject>>();
    table.add("GET /keys/{uidOrKey}", KeysGet, call!(keys::get_key))
        .with_summary("Get an API key")
        .with_response::<keys::KeyObject>();
    table.add("POST /keys", KeysCreate, call!(keys::create_key))
        .with_summary("Create an API key")
        .with_status(StatusCode::CREATED)
        .with_body::<keys::KeyCreation>()
        .with_response::<keys::KeyObject>();
    table.add("PATCH /keys/{uidOrKey}", KeysUpdate, call!(keys::update_key))
        .with_summary("Change the name or description of an API key")
        .with_body::<keys::KeyUpdate>()
        .with_response::<keys::KeyObject>();
    table.add("DELETE /keys/{uidOrKey}", KeysDelete, call!(keys::delete_key))
        .with_summary("Revoke an API key and its tenant tokens")
        .with_status(StatusCode::NO_CONTENT);
}

#[rustfmt::skip]
fn add_webhook_routes(table: &mut RouteTable) {
    use crate::webhooks::routes::*;
    table.add("GET /webhooks", WebhooksGet, call!(list_webhooks))
        .with_summary("List webhooks")
        .with_response::<WebhookList>();
    table.add("GET /webhooks/{uuid}", WebhooksGet, call!(get_webhook))
        .with_summary("Get a webhook")
        .with_response::<WebhookObject>();
    table.add("POST /webhooks", WebhooksCreate, call!(create_webhook))
        .with_summary("Create a webhook, which is sent every task that finishes afterward")
        .with_status(StatusCode::CREATED)
        .with_body::<WebhookPatch>()
        .with_response::<WebhookObject>();
    table.add("PATCH /webhooks/{uuid}", WebhooksUpdate, call!(update_webhook))
        .with_summary("Change the URL of a webhook, or some of its headers")
        .with_body::<WebhookPatch>()
        .with_response::<WebhookObject>();
    table.add("DELETE /webhooks/{uuid}", WebhooksDelete, call!(delete_webhook))
        .with_summary("Delete a webhook")
        .with_status(StatusCode::NO_CONTENT);
}

#[rustfmt::skip]
fn add_rule_routes(table: &mut RouteTable) {
    use search_rules::*;
    table.add("POST /dynamic-search-rules", SearchRulesGet, Read(parse_list_rules))
        .with_summary("List search rules")
        .with_body::<RuleListing>()
        .with_response::<Page<RuleObject>>();
    table.add("GET /dynamic-search-rules/{uid}", SearchRulesGet, Read(parse_get_rule))
        .with_summary("Get a search rule")
        .with_response::<RuleObject>();
    table.add("PATCH /dynamic-search-rules/{uid}", SearchRulesUpdate, call!(update_rule))
        .with_task("Create a search rule, or replace some of its fields")
        .with_query(&["customMetadata"])
        .with_json_body::<lockstep_index::search_rules::RulePatch>();
    table.add("DELETE /dynamic-search-rules/{uid}", SearchRulesDelete, call!(delete_rule))
        .with_task("Delete a search rule")
        .with_query(&["customMetadata"]);
    table.add("DELETE /dynamic-search-rules", SearchRulesDelete, call!(delete_all_rules))
        .with_task("Delete all search rules")
        .with_query(&["customMetadata"]);
}

#[rustfmt::skip]
fn add_cluster_routes(table: &mut RouteTable) {
    table.add("GET /health", None, call!(cluster::check_health))
        .with_summary("Check that the node can answer searches, even stale or forwarded ones")
        .with_response::<cluster::Health>();
    table.add("GET /health/fresh", None, call!(cluster::check_freshness))
        .with_summary("Check that the node holds a usable read lease")
        .with_response::<cluster::Health>();
    table.add("GET /", None, call!(console::get_console_file))
        .with_summary("Get the web console");
    table.add("GET /console/{file}", None, call!(console::get_console_file))
        .with_summary("Get a script or style sheet of the web console");
    table.add("GET /openapi.json", None, call!(get_openapi_document))
        .with_summary("Get this document");
    table.add("GET /version", Version, call!(cluster::get_version))
        .with_summary("Get the Meilisearch API version and the Lockstep version")
        .with_response::<JsonObject>();
    table.add("GET /metrics", MetricsGet, call!(metrics::get_metrics))
        .with_summary("Get the node's Prometheus metrics");
    table.add("GET /cluster", ClusterGet, call!(cluster::get_status))
        .with_summary("Get the node's view of the cluster")
        .with_response::<ClusterStatus>();
    table.add("GET /cluster/digest", ClusterGet, call!(cluster::get_digest))
        .with_summary("Get the digest of the node's own index state")
        .with_response::<cluster::StateDigest>();
    table.add("POST /cluster/backups", ClusterUpdate, call!(backups::open_backup))
        .with_summary("Hold a backup open, and get its binary manifest");
    table.add("GET /cluster/backups/{id}", ClusterUpdate, call!(backups::read_file))
        .with_summary("Read part of a file of an open backup")
        .with_query(&["node", "file", "offset"]);
    table.add("DELETE /cluster/backups/{id}", ClusterUpdate, call!(backups::close_backup))
        .with_summary("Release an open backup")
        .with_query(&["node"])
        .with_status(StatusCode::NO_CONTENT);
    table.add("GET /cluster/archive", ClusterUpdate, call!(backups::read_archive))
        .with_summary("Get finished batches with their payloads, in a binary encoding")
        .with_query(&["batch", "keyRevision"]);
    table.add("POST /cluster/archive", ClusterUpdate, call!(backups::update_archive))
        .with_summary("Pin the batches that a backup needs, and record its age")
        .with_body::<backups::ArchiveUpdate>()
        .with_response::<backups::RetainedRange>();
    table.add("POST /cluster/replay-index", ClusterUpdate, call!(backups::replay_index))
        .with_summary("Repeat the recent tasks of an index on a restored copy, and swap the two")
        .with_body::<backups::IndexReplay>()
        .with_response::<lockstep_cluster::backup::ReplayProgress>();
    table.add("POST /cluster/restore-documents/{indexUid}", ClusterUpdate, call!(backups::restore_documents))
        .with_task("Give a restored copy of an index its documents")
        .content_types = &[documents::NDJSON_CONTENT_TYPE];
    table.add("POST /cluster/restore-settings/{indexUid}", ClusterUpdate, call!(backups::restore_settings))
        .with_task("Give a restored copy of an index its settings")
        .with_json_body::<serde_json::Map<String, serde_json::Value>>();
    table.add("POST /cluster/restore-task/{indexUid}", ClusterUpdate, call!(backups::restore_task))
        .with_task("Repeat a task of an index on its restored copy")
        .with_query(&["task", "customMetadata"])
        .content_types = &[backups::BINARY_CONTENT_TYPE];
    table.add("POST /cluster/restore-versions/{indexUid}", ClusterUpdate, call!(backups::restore_versions))
        .with_task("Give a restored copy of an index the versions of its documents")
        .with_json_body::<serde_json::Map<String, serde_json::Value>>();
    table.add("GET /cluster/urls", ClusterGet, call!(member_reports::list_urls))
        .with_summary("List the URL of each member's API")
        .with_response::<Report<NodeUrl>>();
    table.add("GET /refused-writes", ClusterGet, call!(member_reports::list_refused_writes))
        .with_summary("List the recent writes that got an error instead of a task, over all nodes")
        .with_query(&["limit"])
        .with_response::<Report<RefusedWrite>>();
    table.add("POST /cluster/verify", ClusterUpdate, call!(cluster::verify_replicas))
        .with_summary("Recompute checksums and digests on every member")
        .with_response::<cluster::Verification>();
    table.add("DELETE /cluster/members/{name}", ClusterUpdate, call!(cluster::remove_member))
        .with_summary("Remove a member")
        .with_status(StatusCode::NO_CONTENT);
    table.add("POST /cluster/split", ClusterUpdate, call!(shards::split_shard))
        .with_task("Turn members of a shard into a new shard, and move indexes to it")
        .with_body::<shards::ShardSplit>();
    table.add("POST /cluster/transfer-leader", ClusterUpdate, call!(cluster::transfer_leadership))
        .with_summary("Move leadership to `target`, or to the most up-to-date voter")
        .with_body::<cluster::LeaderTransfer>()
        .with_response::<cluster::NewLeader>();
    table.add("POST /cluster/trust-disk", ClusterUpdate, call!(disk_trust::trust_disk))
        .with_summary("Declare that this node's disk was not restored from an old image")
        .with_response::<disk_trust::TrustedNode>();
    table.add("POST /cluster/fail-task", ClusterUpdate, call!(cluster::fail_task))
        .with_summary("Fail an unfinished task on every replica")
        .with_status(StatusCode::NO_CONTENT)
        .with_body::<cluster::TaskFailure>();
}

#[rustfmt::skip]
fn add_unsupported_routes(table: &mut RouteTable) {
    use features::*;
    table.add("GET /experimental-features", ExperimentalGet, Constant(EXPERIMENTAL_FEATURES))
        .with_summary("Get the fixed state of Meilisearch's experimental features");
    table.add("PATCH /experimental-features", ExperimentalUpdate, call!(update_features))
        .with_summary("Accept only a patch that changes no feature")
        .with_json_body::<JsonObject>();
    table.add("GET /network", NetworkGet, Constant(EMPTY_NETWORK))
        .with_summary("Get the empty sharding network");
    table.add("PATCH /network", NetworkUpdate, call!(update_network))
        .with_summary("Accept only a patch that keeps the network empty")
        .with_json_body::<JsonObject>();
    for (route, action, feature) in [
        ("GET /batches/stream", TasksGet, "batch streams (use `/tasks/stream`)"),
        ("GET /dynamic-search-rules/{uid}/target", SearchRulesGet, "the pending state of a rule"),
        ("POST /dumps", DumpsCreate, "dumps (use `lockstep backup`)"),
        ("POST /snapshots", SnapshotsCreate, "snapshots (use `lockstep backup`)"),
        ("POST /render-template", ExperimentalGet, "rendering the templates of embedders and chats"),
        ("POST /export", Export, "export to another instance"),
        ("GET /chats", ExperimentalGet, "chats"),
        ("GET /chats/{workspace}", ExperimentalGet, "chats"),
        ("DELETE /chats/{workspace}", ExperimentalUpdate, "chats"),
        ("GET /chats/{workspace}/settings", ExperimentalGet, "chats"),
        ("PATCH /chats/{workspace}/settings", ExperimentalUpdate, "chats"),
        ("DELETE /chats/{workspace}/settings", ExperimentalUpdate, "chats"),
        ("POST /chats/{workspace}/chat/completions", Search, "chats"),
        ("POST /tasks/compact", TasksDelete, "manual compaction"),
        ("GET /mcp", ExperimentalGet, "the Model Context Protocol"),
        ("POST /mcp", ExperimentalGet, "the Model Context Protocol"),
        ("DELETE /mcp", ExperimentalGet, "the Model Context Protocol"),
        ("POST /logs/stream", MetricsGet, "log streams"),
        ("DELETE /logs/stream", MetricsGet, "log streams"),
        ("POST /logs/stderr", MetricsGet, "changing the log level (use `--log-level`)"),
        ("GET /indexes/{indexUid}/similar", Search, "vector search"),
        ("POST /indexes/{indexUid}/similar", Search, "vector search"),
        ("POST /indexes/{indexUid}/documents/edit", DocumentsAdd, "editing by function"),
        ("POST /indexes/{indexUid}/fields", FieldsPost, "field listings (use the index's stats)"),
        ("POST /indexes/{indexUid}/compact", IndexesCompact, "manual compaction"),
    ] {
        table.add(route, action, Unsupported(feature))
            .with_summary(format!("Not supported: {feature}"));
    }
}
