//! Search rules: their definitions, their changes, and which of them apply to a search.
//!
//! - The rules are a setting of the index [`RULES_INDEX_UID`], which no client can name. So they have
//!   the digest, the checkpoints and the backups of settings, and every shard has them.
//! - A time window is compared with the time of the last task on that index, never with a clock.
//!   The leader registers such a task at each boundary.

mod definition;
mod hiding;
mod matcher;

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use lockstep_types::{ApiError, ErrorCode, RULES_INDEX_UID, TimestampMicros};
use serde::{Deserialize, Serialize};

pub use self::definition::{PinAction, RuleActions, RuleConditions, RulePatch, SearchRule};
pub use self::hiding::check_hiding_filter;
use self::matcher::RuleMatcher;
pub use self::matcher::{ActiveRule, ActiveScale, split_words};
use crate::filter::Filter;
use crate::{IndexView, Version};

const MAX_RULE_COUNT: usize = 5000;
const MAX_RULES_BYTES: usize = 4 << 20;

/// The payload of a task on the index of the rules.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum RuleChange {
    UpdateRule {
        uid: String,
        patch: Box<RulePatch>,
    },
    DeleteRule {
        uid: String,
    },
    /// The time of the rules is at least this afterward.
    AdvanceTime(TimestampMicros),
}

#[derive(Default, Serialize, Deserialize)]
pub struct RuleSet {
    /// By uid.
    pub rules: BTreeMap<String, Arc<SearchRule>>,
    time: TimestampMicros,
    #[serde(skip)]
    matcher: OnceLock<RuleMatcher>,
}

impl PartialEq for RuleSet {
    fn eq(&self, other: &Self) -> bool {
        (&self.rules, self.time) == (&other.rules, other.time)
    }
}

impl Eq for RuleSet {}

impl std::fmt::Debug for RuleSet {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.rules.fmt(formatter)
    }
}

impl RuleSet {
    fn get_matcher(&self) -> &RuleMatcher {
        self.matcher.get_or_init(|| RuleMatcher::new(&self.rules, self.time))
    }

    /// The next time at which the window of an active rule opens or closes.
    pub fn get_next_boundary(&self) -> Option<TimestampMicros> {
        self.get_matcher().next_boundary
    }

    /// Lists the rules whose conditions hold for a search, in order of precedence.
    pub fn find_rules(&self, query: &str, filter: Option<&Filter>) -> Vec<&ActiveRule> {
        self.get_matcher().find_rules(query, filter)
    }
}

impl Version {
    /// `None` unless a rule has been created since all were deleted.
    pub fn get_search_rules(&self) -> Option<&RuleSet> {
        self.indexes.get(RULES_INDEX_UID)?.settings().search_rules.as_deref()
    }
}

/// Applies the change in `payload` to the index of the rules. Returns the number of changed rules.
pub(crate) fn apply_rule_change(
    index: &mut IndexView,
    payload: &[u8],
    enqueued_at: TimestampMicros,
) -> Result<i64, ApiError> {
    let create_error = |message| ApiError::new(ErrorCode::InvalidDynamicSearchRuleActions, message);
    let change =
        serde_json::from_slice(payload).map_err(|error| create_error(error.to_string()))?;
    let mut settings = index.settings().clone();
    let old = settings.search_rules.take().unwrap_or_default();
    let (mut rules, mut time) = (old.rules.clone(), old.time.max(enqueued_at));
    let changed_count = match change {
        RuleChange::UpdateRule { uid, patch } => {
            let rule = patch.apply_to(rules.get(&uid).map(Arc::as_ref), enqueued_at);
            rules.insert(uid, rule.into());
            1
        }
        RuleChange::DeleteRule { uid } => i64::from(rules.remove(&uid).is_some()),
        RuleChange::AdvanceTime(boundary) => {
            time = time.max(boundary);
            0
        }
    };
    let byte_count = serde_json::to_vec(&rules).expect("rules have only string keys").len();
    if rules.len() > MAX_RULE_COUNT || byte_count > MAX_RULES_BYTES {
        return Err(create_error(format!(
            "A cluster can have at most {MAX_RULE_COUNT} search rules, of {MAX_RULES_BYTES} bytes."
        )));
    }
    settings.search_rules = Some(Arc::new(RuleSet { rules, time, matcher: OnceLock::new() }));
    index.schema = index.schema.with_settings(settings);
    Ok(changed_count)
}
