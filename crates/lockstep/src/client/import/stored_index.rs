//! Reads of the index that a file is imported into.

use std::collections::{BTreeMap, HashMap};

use anyhow::Result;
use reqwest::{Method, StatusCode};
use serde_json::{Value, json};

use super::format_index_path;
use super::rows::Row;
use crate::client::ResponseError;
use crate::client::tasks::TaskSubmitter;

/// The number of documents in one read.
pub(super) const PAGE_LENGTH: usize = 1000;

pub(super) struct StoredIndex<'a> {
    pub primary_key: Option<String>,
    /// The dotted path of each known attribute, and whether a sample of its values is all numbers.
    pub attributes: BTreeMap<String, bool>,
    path: String,
    submitter: &'a TaskSubmitter<'a>,
}

fn get_status(error: &anyhow::Error) -> Option<StatusCode> {
    error.downcast_ref::<ResponseError>().map(|error| error.status)
}

/// Returns the value of a literal key, or else of a dotted path.
pub(super) fn find_value<'a>(document: &'a Value, path: &str) -> Option<&'a Value> {
    document.get(path).or_else(|| path.split('.').try_fold(document, |value, name| value.get(name)))
}

fn collect_attributes(prefix: &str, object: &Value, attributes: &mut BTreeMap<String, bool>) {
    for (name, value) in object.as_object().into_iter().flatten().filter(|(_, v)| !v.is_null()) {
        let path = format!("{prefix}{name}");
        collect_attributes(&format!("{path}."), value, attributes);
        *attributes.entry(path).or_insert(true) &= value.is_number();
    }
}

impl<'a> StoredIndex<'a> {
    /// Returns `None` if the index does not exist, or if `is_optional` and the key may not read it.
    pub async fn fetch(
        submitter: &'a TaskSubmitter<'a>,
        uid: &str,
        is_optional: bool,
    ) -> Result<Option<Self>> {
        let path = format_index_path(uid);
        let mut index = Self { primary_key: None, attributes: BTreeMap::new(), path, submitter };
        match index.fetch_schema().await {
            Ok(()) => Ok(Some(index)),
            Err(error) => match get_status(&error) {
                Some(StatusCode::NOT_FOUND) => Ok(None),
                Some(StatusCode::FORBIDDEN) if is_optional => Ok(None),
                Some(StatusCode::FORBIDDEN) => Err(error.context(
                    "without --replace, the key needs the actions indexes.get, stats.get and documents.get",
                )),
                _ => Err(error),
            },
        }
    }

    async fn fetch_schema(&mut self) -> Result<()> {
        let index = self.submitter.fetch_json(Method::GET, &self.path, None).await?;
        self.primary_key = index["primaryKey"].as_str().map(Into::into);
        let sample = self.fetch_page(json!({"limit": 100})).await?;
        for document in sample["results"].as_array().into_iter().flatten() {
            collect_attributes("", document, &mut self.attributes);
        }
        let stats =
            self.submitter.fetch_json(Method::GET, &format!("{}/stats", self.path), None).await?;
        for name in stats["fieldDistribution"].as_object().into_iter().flat_map(|map| map.keys()) {
            self.attributes.entry(name.clone()).or_default();
        }
        Ok(())
    }

    async fn fetch_page(&self, body: Value) -> Result<Value> {
        let path = format!("{}/documents/fetch", self.path);
        self.submitter.fetch_json(Method::POST, &path, Some(&body)).await
    }

    /// Returns the stored documents of `rows` by id. `fields` selects attributes beside the key.
    pub async fn fetch_documents(
        &self,
        rows: &[&Row],
        fields: &[&str],
    ) -> Result<HashMap<String, Value>> {
        let Some(key) = &self.primary_key else { return Ok(HashMap::new()) };
        let fields = [fields, &[key]].concat();
        let ids = Vec::from_iter(rows.iter().map(|row| &row.id));
        let mut page =
            self.fetch_page(json!({"ids": ids, "fields": fields, "limit": ids.len()})).await?;
        let documents = page["results"].as_array_mut().map(std::mem::take).unwrap_or_default();
        let pair_with_id = |document: Value| {
            let id = find_value(&document, key)?;
            Some((id.as_str().map_or_else(|| id.to_string(), Into::into), document))
        };
        Ok(documents.into_iter().filter_map(pair_with_id).collect())
    }

    /// Counts the documents that match `filter`, among those of `rows` if there are any.
    pub async fn count_documents(
        &self,
        filter: Option<&str>,
        rows: Option<&[&Row]>,
    ) -> Result<u64> {
        let ids = rows.map(|rows| Vec::from_iter(rows.iter().map(|row| &row.id)));
        let page = self.fetch_page(json!({"filter": filter, "ids": ids, "limit": 0})).await?;
        Ok(page["total"].as_u64().unwrap_or(0))
    }
}
