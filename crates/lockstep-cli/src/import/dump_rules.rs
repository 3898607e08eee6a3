//! Loads the search rules of a Meilisearch dump, in any format since its release 1.41.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::{Method, StatusCode};
use serde_json::{Map, Value, json};

use super::dump::{
    DumpImport, RULE_FILES_DIRECTORY, RULES_INDEX_DIRECTORY, list_entries, read_value, read_values,
};
use super::stored_index::get_status;
use crate::tasks::{TaskRequest, is_rejection};

/// The document in the index of rules that is no rule.
const METADATA_UID: &str = "__meilisearch_metadata";

/// Rewrites `rule` in the current format. Returns whether it had a condition on a substring.
fn convert_rule(rule: &mut Map<String, Value>) -> Result<bool> {
    let mut matches_substring = false;
    if let Some(priority) = rule.shift_remove("priority") {
        rule.insert("precedence".into(), priority);
    }
    if let Some(Value::Array(list)) = rule.get("conditions") {
        let mut conditions = Map::new();
        for condition in list {
            let mut fields = condition.as_object().cloned().unwrap_or_default();
            let scope = fields.shift_remove("scope").unwrap_or_default();
            let scope = scope.as_str().context("a condition has no `scope`")?;
            if let Some(text) = fields.shift_remove("contains") {
                fields.insert("words".into(), text);
                matches_substring = true;
            }
            let is_first = conditions.insert(scope.into(), fields.into()).is_none();
            ensure!(is_first, "it has several conditions with the scope `{scope}`");
        }
        rule["conditions"] = conditions.into();
    }
    if let Some(Value::Array(list)) = rule.get("actions") {
        let mut pins = Vec::new();
        for entry in list {
            ensure!(entry["action"]["type"] == "pin", "the action {entry} is no pin");
            let mut pin = entry["selector"].as_object().cloned().unwrap_or_default();
            pin.insert("position".into(), entry["action"]["position"].clone());
            pins.push(pin);
        }
        rule["actions"] = json!({"pin": pins});
    }
    Ok(matches_substring)
}

impl DumpImport<'_> {
    pub(super) async fn load_rules(&mut self, directory: &Path) -> Result<()> {
        let mut paths = list_entries(&directory.join(RULE_FILES_DIRECTORY))?;
        paths.push(directory.join(RULES_INDEX_DIRECTORY).join("documents.jsonl"));
        let features = read_value(directory.join("experimental-features.json"));
        let is_disabled = features.is_ok_and(|features| features["dynamicSearchRules"] == false);
        let mut rule_count = 0;
        for path in paths {
            for rule in read_values(path)? {
                let rule =
                    match rule.and_then(|rule| Ok(serde_json::from_value::<Map<_, _>>(rule)?)) {
                        Ok(rule) => rule,
                        Err(error) => {
                            self.omissions.push(format!("search rules: {error:#}"));
                            break;
                        }
                    };
                let uid = rule.get("uid").and_then(Value::as_str).unwrap_or_default().to_owned();
                if uid == METADATA_UID {
                    continue;
                }
                let cause = match is_disabled {
                    true => Some("the feature `dynamicSearchRules` was off".to_owned()),
                    false => self.load_rule(&uid, rule).await?,
                };
                match cause {
                    Some(cause) => self.omissions.push(format!("the search rule `{uid}`: {cause}")),
                    None => rule_count += 1,
                }
            }
        }
        if rule_count > 0 {
            println!("Imported {rule_count} search rules.");
        }
        Ok(())
    }

    /// Returns the cause if `rule` is not carried over.
    async fn load_rule(
        &mut self,
        uid: &str,
        mut rule: Map<String, Value>,
    ) -> Result<Option<String>> {
        let matches_substring = match convert_rule(&mut rule) {
            Ok(matches_substring) => matches_substring,
            Err(error) => return Ok(Some(error.to_string())),
        };
        let path = format!("/dynamic-search-rules/{}", utf8_percent_encode(uid, NON_ALPHANUMERIC));
        match self.submitter.fetch_json(Method::GET, &path, None).await {
            Ok(_) => return Ok(Some("the cluster has a rule with this uid".into())),
            Err(error) if get_status(&error) == Some(StatusCode::NOT_FOUND) => {}
            Err(error) if is_rejection(&error) => return Ok(Some(error.to_string())),
            Err(error) => return Err(error),
        }
        let request = TaskRequest::from_json(Method::PATCH, path, &rule.into());
        let result = self.run_task(&request, "types=dsrUpdate,dsrClear").await?;
        if result.is_ok() && matches_substring {
            self.omissions.push(format!(
                "the match of substrings in the search rule `{uid}`, which now matches whole words \
                 in any order"
            ));
        }
        Ok(result.err().map(|refusal| refusal.cause))
    }
}
