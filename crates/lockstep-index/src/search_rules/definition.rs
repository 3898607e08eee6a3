//! A search rule as clients send and read it.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_types::{ApiError, ErrorCode, TimestampMicros, is_valid_index_uid};
use schemars::JsonSchema;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Number, Value};

use crate::filter::Filter;
use crate::is_valid_document_id;

const MAX_PIN_COUNT: usize = 100;
const MAX_SCALE_COUNT: usize = 100;
/// Limit of `maxHits`.
const MAX_LIFTED_COUNT: usize = 1000;
/// No product of weights in this range overflows, or becomes 0.
const WEIGHT_RANGE: std::ops::RangeInclusive<f64> = 1e-9..=1e9;

/// Declares a struct whose absent and `null` members are `None`, and are not written.
macro_rules! define_optional_members {
    ($(#[$documentation:meta])* $name:ident { $($(#[$attribute:meta])* $member:ident: $type:ty,)* }) => {
        $(#[$documentation])*
        #[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
        #[serde(default, deny_unknown_fields, rename_all = "camelCase")]
        pub struct $name {$(
            $(#[$attribute])*
            #[serde(skip_serializing_if = "Option::is_none")]
            pub $member: Option<$type>,
        )*}
    };
}

define_optional_members! {
    QueryCondition {
        is_empty: bool,
        /// The query has all of these, in any order.
        words: String,
    }
}

define_optional_members! {
    /// RFC 3339 times. `start` is included, and `end` is not.
    TimeCondition {
        start: String,
        end: String,
    }
}

define_optional_members! {
    FilterCondition {
        /// The search's filter compares each attribute with its value, outside a negation.
        values: BTreeMap<String, Value>,
    }
}

define_optional_members! {
    /// All of them must hold.
    RuleConditions {
        query: QueryCondition,
        time: TimeCondition,
        filter: FilterCondition,
    }
}

define_optional_members! {
    RuleActions {
        pin: Vec<PinAction>,
        scale: Vec<ScaleAction>,
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields, rename_all = "camelCase")]
pub struct PinAction {
    pub id: String,
    pub position: u32,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub index_uid: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields, rename_all = "camelCase")]
pub struct ScaleAction {
    /// Multiplies the score. 0 hides the documents.
    pub weight: Number,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ids: Option<Vec<String>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub filter: Option<Value>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub index_uid: Option<String>,
    /// The weight applies only to this many of the best matches.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_hits: Option<usize>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct SearchRule {
    pub description: Option<String>,
    pub last_updated_at: TimestampMicros,
    pub precedence: Option<u64>,
    pub active: bool,
    pub conditions: RuleConditions,
    pub actions: RuleActions,
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub ranges: RangePaths,
}

/// Pairs of an index uid and a path of a hiding filter that was a range there when the rule was written.
/// In an index without that range, the path would silently match nothing.
pub type RangePaths = BTreeSet<(String, String)>;

impl SearchRule {
    /// Lists the paths that the hiding actions for `index_uid` read as ranges.
    pub(super) fn list_ranges(&self, index_uid: Option<&str>) -> Vec<String> {
        let ranges = self.ranges.iter().filter(|(uid, _)| index_uid == Some(uid));
        ranges.map(|(_, path)| path.clone()).collect()
    }
}

/// The members that a request replaces. `null` resets one.
#[derive(Clone, Default, Serialize, Deserialize, JsonSchema)]
#[serde(default)]
pub struct RulePatch {
    description: Option<String>,
    /// Among the pins of one document or one position, the lowest wins.
    precedence: Option<u64>,
    active: Option<bool>,
    conditions: Option<RuleConditions>,
    actions: Option<RuleActions>,
    /// The names of the members that the request has.
    #[schemars(skip)]
    names: Vec<String>,
    /// Empty before cluster version 5.
    #[schemars(skip)]
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub(super) ranges: RangePaths,
}

pub(super) fn parse_time(text: &str) -> Result<TimestampMicros, String> {
    let time = text.parse::<jiff::Timestamp>();
    let time = time.map_err(|_| format!("`{text:.200}` is no RFC 3339 time with an offset"))?;
    Ok(time.as_microsecond().try_into().unwrap_or(0))
}

/// Returns the text with which a filter would compare `value`.
pub(super) fn format_scalar(value: &Value) -> Option<String> {
    match value {
        Value::String(text) => Some(text.clone()),
        Value::Number(_) | Value::Bool(_) => Some(value.to_string()),
        _ => None,
    }
}

fn check_conditions(conditions: &mut RuleConditions) -> Result<(), String> {
    if let Some(QueryCondition { is_empty, words: Some(words) }) = &conditions.query {
        if super::split_words(words).is_empty() {
            return Err("`query.words` has no word".to_owned());
        } else if *is_empty == Some(true) {
            return Err("no query is empty and has `words`".to_owned());
        }
    }
    if let Some(TimeCondition { start, end }) = &conditions.time {
        let [start, end] = [start, end].map(|text| text.as_deref().map(parse_time).transpose());
        if start?.zip(end?).is_some_and(|(start, end)| start >= end) {
            return Err("`time.start` must precede `time.end`".to_owned());
        }
    }
    let mut values = conditions.filter.iter().flat_map(|filter| filter.values.iter().flatten());
    match values.find(|(_, value)| format_scalar(value).is_none()) {
        Some((name, _)) => {
            Err(format!("`filter.values.{name:.200}` is no string, number or boolean"))
        }
        None => Ok(()),
    }
}

fn check_targets<'a>(
    index_uid: Option<&str>,
    ids: impl IntoIterator<Item = &'a String>,
) -> Result<(), String> {
    if let Some(uid) = index_uid.filter(|uid| !is_valid_index_uid(uid)) {
        return Err(format!("`{uid:.200}` is no valid index uid"));
    }
    let invalid_id = ids.into_iter().find(|id| !is_valid_document_id(id));
    invalid_id.map_or(Ok(()), |id| Err(format!("`{id:.200}` is no valid document id")))
}

impl ScaleAction {
    pub(super) fn get_weight(&self) -> f64 {
        self.weight.as_f64().unwrap_or(f64::NAN)
    }

    pub(super) fn parse_filter(&self) -> Result<Option<Filter>, String> {
        let Some(json) = &self.filter else { return Ok(None) };
        if Filter::has_empty_part(json) {
            return Err("`filter` is empty, or has an empty part".to_owned());
        }
        let filter = Filter::from_json(json, ErrorCode::InvalidDynamicSearchRuleActions);
        filter.map_err(|error| error.message.trim_end_matches('.').to_owned())
    }

    fn validate(&self) -> Result<(), String> {
        let weight = self.get_weight();
        if weight != 0.0 && !WEIGHT_RANGE.contains(&weight) {
            return Err(format!(
                "`weight` is {weight}, expected 0 or a number in {WEIGHT_RANGE:?}"
            ));
        } else if self.parse_filter()?.is_none() && self.ids.is_none() {
            return Err("a scale action needs `ids` or `filter`".to_owned());
        } else if self
            .max_hits
            .is_some_and(|it| weight == 0.0 || !(1..=MAX_LIFTED_COUNT).contains(&it))
        {
            return Err(format!(
                "`maxHits` needs a weight above 0, and is 1 to {MAX_LIFTED_COUNT}"
            ));
        }
        check_targets(self.index_uid.as_deref(), self.ids.iter().flatten())
    }
}

fn check_actions(RuleActions { pin, scale }: &mut RuleActions) -> Result<(), String> {
    pin.take_if(|pins| pins.is_empty());
    scale.take_if(|scales| scales.is_empty());
    let (pins, scales) = (pin.as_deref().unwrap_or_default(), scale.as_deref().unwrap_or_default());
    if pins.len() > MAX_PIN_COUNT || scales.len() > MAX_SCALE_COUNT {
        return Err(format!(
            "a rule has at most {MAX_PIN_COUNT} pins and {MAX_SCALE_COUNT} scale actions"
        ));
    }
    pins.iter().try_for_each(|pin| check_targets(pin.index_uid.as_deref(), [&pin.id]))?;
    scales.iter().try_for_each(ScaleAction::validate)
}

fn read_member<T: DeserializeOwned>(
    (name, value): (&str, Value),
    code: ErrorCode,
    check: impl FnOnce(&mut T) -> Result<(), String>,
) -> Result<Option<T>, ApiError> {
    let read = || {
        let member = serde_path_to_error::deserialize(value);
        let mut member: Option<T> =
            member.map_err(|error| format!("{:.400}", error.to_string()))?;
        member.as_mut().map_or(Ok(()), check).map(|()| member)
    };
    read().map_err(|cause| ApiError::new(code, format!("Invalid value at `.{name}`: {cause}.")))
}

impl RulePatch {
    /// Validates the body of a request for the rule `uid`. It may be a rule as it was read.
    pub fn from_json(uid: &str, members: Map<String, Value>) -> Result<Self, ApiError> {
        use ErrorCode::*;
        let mut patch = Self::default();
        for (name, value) in members {
            let member = (name.as_str(), value);
            match member.0 {
                "description" => {
                    let code = InvalidDynamicSearchRuleDescription;
                    patch.description = read_member(member, code, |_| Ok(()))?
                }
                "precedence" => {
                    let code = InvalidDynamicSearchRulePriority;
                    patch.precedence = read_member(member, code, |_| Ok(()))?
                }
                "active" => {
                    patch.active = read_member(member, InvalidDynamicSearchRuleActive, |_| Ok(()))?
                }
                "conditions" => {
                    let code = InvalidDynamicSearchRuleConditions;
                    patch.conditions = read_member(member, code, check_conditions)?
                }
                "actions" => {
                    let code = InvalidDynamicSearchRuleActions;
                    patch.actions = read_member(member, code, check_actions)?
                }
                "lastUpdatedAt" => continue,
                "uid" if member.1 == uid => continue,
                "uid" => {
                    let message = format!("`.uid` differs from `{uid}`, which the path names.");
                    return Err(ApiError::new(InvalidDynamicSearchRuleUid, message));
                }
                _ => {
                    let message = format!(
                        "Unknown field `{name:.200}`: expected one of `description`, `precedence`, \
                         `active`, `conditions`, `actions`"
                    );
                    return Err(ApiError::new(BadRequest, message));
                }
            }
            patch.names.push(name);
        }
        Ok(patch)
    }

    /// Whether the patch can add or activate a hiding action with a filter.
    pub fn may_hide_by_filter(&self) -> bool {
        let Some(actions) = &self.actions else {
            return self.names.iter().any(|it| it == "active");
        };
        actions.scale.iter().flatten().any(|it| it.get_weight() == 0.0 && it.filter.is_some())
    }

    pub(super) fn apply_to(self, old: Option<&SearchRule>, time: TimestampMicros) -> SearchRule {
        let keep = |name: &str| old.filter(|_| self.names.iter().all(|it| it != name));
        SearchRule {
            ranges: keep("actions").map_or(self.ranges.clone(), |it| &it.ranges | &self.ranges),
            description: keep("description").map_or(self.description, |it| it.description.clone()),
            last_updated_at: time,
            precedence: keep("precedence").map_or(self.precedence, |it| it.precedence),
            active: keep("active").map_or(self.active.unwrap_or(true), |it| it.active),
            conditions: (keep("conditions").map(|it| it.conditions.clone()))
                .or(self.conditions)
                .unwrap_or_default(),
            actions: keep("actions")
                .map(|it| it.actions.clone())
                .or(self.actions)
                .unwrap_or_default(),
        }
    }
}
