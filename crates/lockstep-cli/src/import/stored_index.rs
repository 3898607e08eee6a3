//! Reads of the index that a file is imported into.

use std::collections::{BTreeSet, HashMap};

use anyhow::Result;
use lockstep_index::PriceListFormat;
use reqwest::{Method, StatusCode};
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};

use super::format_index_path;
use super::json_text::find_value;
use super::rows::Row;
use crate::ResponseError;
use crate::tasks::TaskSubmitter;

/// The number of documents in one read.
pub(super) const PAGE_LENGTH: usize = 1000;

#[derive(Deserialize)]
pub(super) struct Page {
    pub results: Vec<Box<RawValue>>,
    /// The cursor of the next page.
    pub next: Option<Value>,
    total: u64,
}

pub(super) struct StoredIndex<'a> {
    pub primary_key: Option<String>,
    /// False if `primary_key` is only the default of a price index.
    pub has_primary_key: bool,
    /// Whether the API key has `excludeAttributes`, so that a document may have more than reads show.
    pub has_excluded_attributes: bool,
    /// With exclusions, the top-level attributes of which the key reads every nested value.
    pub complete_attributes: BTreeSet<String>,
    /// Every top-level attribute, and the dotted paths in a sample of the documents.
    pub attributes: BTreeSet<String>,
    /// The attributes that the settings name.
    pub configured_attributes: BTreeSet<String>,
    pub version_attribute: Option<String>,
    pub price_list_format: Option<PriceListFormat>,
    path: String,
    submitter: &'a TaskSubmitter<'a>,
}

pub(super) fn get_status(error: &anyhow::Error) -> Option<StatusCode> {
    error.downcast_ref::<ResponseError>().map(|error| error.status)
}

fn collect_attributes(prefix: &str, object: &Value, attributes: &mut BTreeSet<String>) {
    for (name, value) in object.as_object().into_iter().flatten().filter(|(_, v)| !v.is_null()) {
        let path = format!("{prefix}{name}");
        collect_attributes(&format!("{path}."), value, attributes);
        attributes.insert(path);
    }
}

/// Collects the names in a setting, which is a name, or a list of names or of rules with patterns.
fn collect_configured_attributes(setting: &Value, attributes: &mut BTreeSet<String>) {
    match setting {
        Value::String(name) if !name.contains('*') => drop(attributes.insert(name.clone())),
        Value::Array(items) => {
            items.iter().for_each(|item| collect_configured_attributes(item, attributes))
        }
        Value::Object(_) => {
            collect_configured_attributes(&setting["attributePatterns"], attributes)
        }
        _ => {}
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
        let mut index = Self {
            primary_key: None,
            has_primary_key: false,
            has_excluded_attributes: false,
            complete_attributes: BTreeSet::new(),
            attributes: BTreeSet::new(),
            configured_attributes: BTreeSet::new(),
            version_attribute: None,
            price_list_format: None,
            path,
            submitter,
        };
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
        self.has_primary_key = self.primary_key.is_some();
        for document in self.fetch_page(json!({"limit": 100})).await?.results {
            collect_attributes("", &serde_json::from_str(document.get())?, &mut self.attributes);
        }
        let stats =
            self.submitter.fetch_json(Method::GET, &format!("{}/stats", self.path), None).await?;
        self.has_excluded_attributes = stats["hasExcludedAttributes"] == true;
        self.complete_attributes =
            Option::deserialize(&stats["completeAttributes"])?.unwrap_or_default();
        let distribution = stats["fieldDistribution"].as_object();
        self.attributes.extend(distribution.into_iter().flat_map(|map| map.keys()).cloned());
        let path = format!("{}/settings", self.path);
        let settings = match self.submitter.fetch_json(Method::GET, &path, None).await {
            Err(error) if get_status(&error) == Some(StatusCode::FORBIDDEN) => {
                self.fetch_configured_attributes().await?
            }
            result => result?,
        };
        self.price_list_format = Deserialize::deserialize(&settings["priceListFormat"])?;
        if let Some(format) = &self.price_list_format {
            self.configured_attributes.extend(format.iterate_row_attributes().map(Into::into));
            self.primary_key.get_or_insert_with(|| PriceListFormat::DEFAULT_PRIMARY_KEY.into());
        }
        self.version_attribute = settings["versionAttribute"].as_str().map(Into::into);
        for name in [
            "filterableAttributes",
            "sortableAttributes",
            "searchableAttributes",
            "versionAttribute",
        ] {
            collect_configured_attributes(&settings[name], &mut self.configured_attributes);
        }
        Ok(())
    }

    /// For a key without `settings.get`. Returns the statistics, which repeat `versionAttribute` and
    /// `priceListFormat`.
    async fn fetch_configured_attributes(&mut self) -> Result<Value> {
        let path = format!("{}/stats?showConfiguredAttributes=true", self.path);
        let stats = self.submitter.fetch_json(Method::GET, &path, None).await?;
        collect_configured_attributes(
            &stats["configuredAttributes"],
            &mut self.configured_attributes,
        );
        Ok(stats)
    }

    /// Whether a document can have a value at the dotted `path`.
    pub fn may_have_attribute(&self, path: &str) -> bool {
        let ends = path.match_indices('.').map(|(offset, _)| offset).chain([path.len()]);
        ends.into_iter().any(|end| self.attributes.contains(&path[..end]))
    }

    async fn fetch_page(&self, body: Value) -> Result<Page> {
        let path = format!("{}/documents/fetch", self.path);
        Ok(serde_json::from_slice(
            &self.submitter.fetch_bytes(Method::POST, &path, Some(&body)).await?,
        )?)
    }

    /// Returns `fields` of the documents after `cursor`.
    pub async fn list_documents(&self, fields: &[&str], cursor: Option<Value>) -> Result<Page> {
        self.fetch_page(json!({"fields": fields, "after": cursor, "limit": PAGE_LENGTH})).await
    }

    /// Returns the stored documents of `rows` by id. `fields` selects attributes beside the key.
    pub async fn fetch_documents(
        &self,
        rows: &[&Row],
        fields: &[&str],
    ) -> Result<HashMap<String, Box<RawValue>>> {
        self.fetch_by_ids(&Vec::from_iter(rows.iter().map(|row| &row.id)), fields).await
    }

    pub async fn fetch_by_ids(
        &self,
        ids: &[&String],
        fields: &[&str],
    ) -> Result<HashMap<String, Box<RawValue>>> {
        let Some(key) = &self.primary_key else { return Ok(HashMap::new()) };
        let fields = [fields, &[key]].concat();
        let page =
            self.fetch_page(json!({"ids": ids, "fields": fields, "limit": ids.len()})).await?;
        let pair_with_id = |document: Box<RawValue>| {
            let id = find_value(&document, key)?.get();
            Some((serde_json::from_str(id).unwrap_or_else(|_| id.to_owned()), document))
        };
        Ok(page.results.into_iter().filter_map(pair_with_id).collect())
    }

    /// Counts the documents that match `filter`, among those of `rows` if there are any.
    pub async fn count_documents(
        &self,
        filter: Option<&str>,
        rows: Option<&[&Row]>,
    ) -> Result<u64> {
        let ids = rows.map(|rows| Vec::from_iter(rows.iter().map(|row| &row.id)));
        let page = self.fetch_page(json!({"filter": filter, "ids": ids, "limit": 0})).await?;
        Ok(page.total)
    }
}
