//! Index statistics.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_index::IndexView;
use lockstep_types::ErrorCode;
use serde_json::{Map, Value, json};

use crate::auth::Access;
use crate::parameters::Query;
use crate::request::{ReadContext, ReadPlan, Request};
use crate::response::ApiResult;
use crate::timestamp::format_timestamp;

pub(super) const PARAMETERS: &[&str] =
    &["showInternalDatabaseSizes", "sizeFormat", "showConfiguredAttributes"];

struct StatsOptions {
    shows_internal_sizes: bool,
    is_human_readable: bool,
    shows_configured_attributes: bool,
}

impl StatsOptions {
    fn parse(query: &Query) -> ApiResult<Self> {
        let shows_internal_sizes = query
            .read("showInternalDatabaseSizes", ErrorCode::InvalidStatsShowInternalDatabaseSizes)?;
        let is_human_readable = query.parse_with(
            "sizeFormat",
            ErrorCode::InvalidStatsSizeFormat,
            |text| match text {
                "raw" | "human" => Ok(text == "human"),
                _ => Err(format!("expected `raw` or `human`, but found `{text}`")),
            },
        )?;
        Ok(Self {
            shows_internal_sizes: shows_internal_sizes.unwrap_or(false),
            is_human_readable: is_human_readable.unwrap_or(false),
            shows_configured_attributes: query
                .read("showConfiguredAttributes", ErrorCode::BadRequest)?
                .unwrap_or(false),
        })
    }

    fn render_size(&self, bytes: u64) -> Value {
        if self.is_human_readable {
            humansize::format_size(bytes, humansize::BINARY).into()
        } else {
            bytes.into()
        }
    }

    fn render_index_stats(&self, access: &Access, index: &IndexView, is_indexing: bool) -> Value {
        let mut stats = index.get_stats();
        // A size reveals the length of an excluded value.
        if access.has_exclusions() {
            (stats.document_bytes, stats.index_bytes) = (0, 0);
        }
        let excluded = access.get_excluded_attributes();
        let fields = index.field_distribution().iter().filter(|(name, _)| !excluded.contains(name));
        let average_bytes = stats.document_bytes.checked_div(stats.document_count).unwrap_or(0);
        let index_size = self.render_size(stats.index_bytes);
        let mut json = json!({
            "numberOfDocuments": stats.document_count,
            "indexSize": index_size,
            "usedIndexSize": index_size,
            "rawDocumentDbSize": self.render_size(stats.document_bytes),
            "avgDocumentSize": self.render_size(average_bytes),
            "isIndexing": is_indexing,
            "numberOfEmbeddings": 0,
            "numberOfEmbeddedDocuments": 0,
            "fieldDistribution": BTreeMap::from_iter(fields),
        });
        // An importer must know it, and may lack the action `settings.get`.
        if let Some(name) =
            index.settings().version_attribute.as_ref().filter(|name| !excluded.contains(name))
        {
            json["versionAttribute"] = name.as_str().into();
        }
        // An importer must know that the documents which it reads may be incomplete.
        if !excluded.is_empty() {
            json["hasExcludedAttributes"] = true.into();
            let names = index.field_distribution().keys();
            let names =
                names.filter(|name| !excluded.contains(name) && !excluded.may_contain_nested(name));
            json["completeAttributes"] = json!(BTreeSet::from_iter(names));
        }
        if let Some(placement) = index.get_placement() {
            super::shards::describe_placement(placement, &mut json);
        }
        if self.shows_configured_attributes {
            let names = index.settings().iterate_configured_attributes();
            let names = names.filter(|name| !name.contains('*') && !excluded.contains(name));
            json["configuredAttributes"] = json!(BTreeSet::from_iter(names));
            if let Some(format) = &index.settings().price_list_format {
                json["priceListFormat"] = json!(format);
            }
        }
        if self.shows_internal_sizes {
            json["internalDatabaseSizes"] = json!({"segments": index_size});
        }
        json
    }
}

/// Returns the indexes that have a queued write, or a task which the version does not include.
fn find_pending_index_uids(context: &ReadContext) -> BTreeSet<String> {
    let first_pending_uid = context.version.position.map_or(0, |position| position.task_uid + 1);
    context.api.node.read_state(|state| {
        let tasks = state.get_replay_tasks_from(first_pending_uid);
        let queued_uids = state.queued_writes().flat_map(|write| write.index_uids.clone());
        tasks
            .filter_map(|task| Some(task.operation.as_ref()?.index_uid()?.to_owned()))
            .chain(queued_uids)
            .collect()
    })
}

pub(super) fn parse_index_stats(request: &Request, _: &[u8]) -> ApiResult<ReadPlan> {
    let options = StatsOptions::parse(&request.query)?;
    ReadPlan::from_renderer(move |context| {
        let uid = &context.request.index_uid;
        let is_indexing = find_pending_index_uids(context).contains(uid);
        Ok(options.render_index_stats(context.access, context.version.get_index(uid)?, is_indexing))
    })
}

pub(super) fn parse_global_stats(request: &Request, _: &[u8]) -> ApiResult<ReadPlan> {
    let options = StatsOptions::parse(&request.query)?;
    ReadPlan::from_renderer(move |context| {
        let pending_uids = find_pending_index_uids(context);
        let (mut indexes, mut total_bytes, mut last_update) = (Map::new(), 0, None);
        for (uid, index) in &context.version.indexes {
            if context.access.allows_index(uid)
                && context.access.check_price_index(context.version, uid).is_ok()
            {
                indexes.insert(
                    uid.clone(),
                    options.render_index_stats(context.access, index, pending_uids.contains(uid)),
                );
                total_bytes += index.get_stats().index_bytes;
                last_update = last_update.max(Some(index.updated_at()));
            }
        }
        let total_bytes = if context.access.has_exclusions() { 0 } else { total_bytes };
        Ok(json!({
            "databaseSize": options.render_size(total_bytes),
            "usedDatabaseSize": options.render_size(total_bytes),
            "lastUpdate": last_update.map(format_timestamp),
            "indexes": indexes,
        }))
    })
}
