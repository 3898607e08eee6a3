//! The `/dynamic-search-rules` routes.

use std::cmp::Reverse;

use lockstep_cluster::TaskRequest;
use lockstep_index::search_rules::{
    RuleActions, RuleChange, RuleConditions, RulePatch, SearchRule, split_words,
};
use lockstep_parameters::{Fields, Parameters, parse_body};
use lockstep_types::ErrorCode::*;
use lockstep_types::{IndexOperation, RULES_INDEX_UID, is_valid_index_uid};
use schemars::JsonSchema;
use serde::Serialize;
use serde_json::{Value, json};

use crate::Api;
use crate::auth::Access;
use crate::config::MAX_REQUEST_BODY_BYTES;
use crate::index_metadata::MetadataLookup;
use crate::parameters::Pagination;
use crate::request::{ReadContext, ReadPlan, Request};
use crate::response::{ApiResult, api_error, serialize_json};
use crate::rule_windows::{create_change_request, create_rule_request};
use crate::timestamp::{DateTimeText, format_timestamp};
use crate::write::submit_request;

#[derive(Serialize, JsonSchema)]
#[serde(rename = "SearchRule", rename_all = "camelCase")]
pub(super) struct RuleObject {
    uid: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    description: Option<String>,
    last_updated_at: DateTimeText,
    #[serde(skip_serializing_if = "Option::is_none")]
    precedence: Option<u64>,
    active: bool,
    conditions: RuleConditions,
    actions: RuleActions,
}

fn render_rule(uid: &str, rule: &SearchRule) -> RuleObject {
    let SearchRule {
        description, last_updated_at, precedence, active, conditions, actions, ..
    } = rule.clone();
    let (uid, last_updated_at) = (uid.to_owned(), format_timestamp(last_updated_at));
    RuleObject { uid, description, last_updated_at, precedence, active, conditions, actions }
}

#[derive(Default)]
struct RuleFilter {
    query: Option<String>,
    active: Option<bool>,
}

impl Parameters for RuleFilter {
    fn declare_fields(&mut self, fields: &mut Fields<'_>) {
        fields
            .add("query", &mut self.query, InvalidDynamicSearchRuleFilterQuery)
            .describe("Each of its words begins a word of the uid or the description.");
        fields.add("active", &mut self.active, InvalidDynamicSearchRuleFilterActive);
    }
}

#[derive(Default)]
pub(super) struct RuleListing {
    offset: Option<usize>,
    limit: Option<usize>,
    filter: Option<RuleFilter>,
}

impl Parameters for RuleListing {
    fn declare_fields(&mut self, fields: &mut Fields<'_>) {
        fields.add("offset", &mut self.offset, InvalidDynamicSearchRuleOffset);
        fields.add("limit", &mut self.limit, InvalidDynamicSearchRuleLimit);
        fields.add("filter", &mut self.filter, InvalidDynamicSearchRuleFilter);
    }
}

pub(super) fn parse_list_rules(_: &Request, body: &[u8]) -> ApiResult<ReadPlan> {
    let RuleListing { offset, limit, filter } = parse_body(body)?;
    let RuleFilter { query, active } = filter.unwrap_or_default();
    let prefixes = split_words(&query.unwrap_or_default());
    ReadPlan::from_renderer(move |ReadContext { version, .. }| {
        let rules = version.get_search_rules().into_iter().flat_map(|set| &set.rules);
        let mut rules = Vec::from_iter(rules.filter(|(uid, rule)| {
            let words =
                split_words(&format!("{uid} {}", rule.description.as_deref().unwrap_or("")));
            active.is_none_or(|active| active == rule.active)
                && prefixes.iter().all(|prefix| words.iter().any(|word| word.starts_with(prefix)))
        }));
        rules.sort_by_key(|(_, rule)| Reverse(rule.last_updated_at));
        Ok(Pagination { offset, limit }.render_page(&rules, |(uid, rule)| render_rule(uid, rule)))
    })
}

fn parse_path_uid(request: &Request) -> ApiResult<String> {
    let uid = &request.resource_id;
    is_valid_index_uid(uid).then(|| uid.clone()).ok_or_else(|| {
        let expected = "letters, digits, hyphens and underscores";
        api_error!(InvalidDynamicSearchRuleUid, "`{uid:.200}` is no rule uid: expected {expected}.")
    })
}

pub(super) fn parse_get_rule(request: &Request, _: &[u8]) -> ApiResult<ReadPlan> {
    let uid = parse_path_uid(request)?;
    ReadPlan::from_renderer(move |ReadContext { version, .. }| {
        let rule = version.get_search_rules().and_then(|set| set.rules.get(&uid));
        rule.map(|rule| render_rule(&uid, rule))
            .ok_or_else(|| api_error!(DynamicSearchRuleNotFound, "Search rule `{uid}` not found."))
    })
}

async fn submit_rule_task(
    api: &Api,
    request: &mut Request,
    task: TaskRequest,
    (change, details): (Option<RuleChange>, Value),
) -> ApiResult {
    submit_request(api, request, task, change.map(|it| serialize_json(&it).into()), details).await
}

pub(super) async fn update_rule(api: &Api, request: &mut Request, _: &Access) -> ApiResult {
    let uid = parse_path_uid(request)?;
    let body = parse_body(&request.body.read_json_text(MAX_REQUEST_BODY_BYTES).await?)?;
    let Value::Object(members) = body else {
        return Err(api_error!(BadRequest, "Invalid body: expected an object."));
    };
    let details = json!({"rule": {"uid": uid}, "updatedRules": null});
    let mut patch = RulePatch::from_json(&uid, members)?;
    let lookup = MetadataLookup::for_all_indexes(api, request);
    let validation_error = if patch.may_hide_by_filter() {
        // An unfinished change of settings can also take an attribute away.
        let acknowledged = lookup.find_acknowledged_version().await?;
        let error = acknowledged.as_ref().and_then(|it| it.check_rule_patch(&uid, &patch).err());
        if api.node.read_state(|state| state.cluster_version()) >= 5 {
            let finished = lookup.fetch_finished_version().await?;
            acknowledged.unwrap_or(finished).record_ranges(&uid, &mut patch);
        }
        error
    } else {
        lookup.find_validation_error(|version| version.check_rule_patch(&uid, &patch)).await?
    };
    let task = TaskRequest { validation_error, ..create_change_request() };
    let change = RuleChange::UpdateRule { patch: patch.into(), uid };
    submit_rule_task(api, request, task, (Some(change), details)).await
}

pub(super) async fn delete_rule(api: &Api, request: &mut Request, _: &Access) -> ApiResult {
    let uid = parse_path_uid(request)?;
    let details = json!({"rule": {"uid": uid}, "updatedRules": null});
    let change = RuleChange::DeleteRule { uid };
    submit_rule_task(api, request, create_change_request(), (Some(change), details)).await
}

pub(super) async fn delete_all_rules(api: &Api, request: &mut Request, _: &Access) -> ApiResult {
    let task =
        create_rule_request(IndexOperation::DeleteIndex { index_uid: RULES_INDEX_UID.into() });
    submit_rule_task(api, request, task, (None, json!({"updatedRules": null}))).await
}
