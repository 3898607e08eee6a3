//! The setting that makes an index a price index.

use std::borrow::Cow;

use itertools::Itertools;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{FilterableRule, Settings};
use crate::{iterate_fields, parse_document_id, unescape_string};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields, rename_all = "camelCase", expecting = "an object")]
pub struct PriceListFormat {
    /// The top-level attribute of the catalog that the effective price replaces.
    pub attribute: String,
    /// The attributes that a factor row may match on, in descending order of precedence.
    #[serde(default)]
    pub group_attributes: Vec<String>,
    /// The fractional digits to which a stored price times a factor is rounded.
    #[serde(default = "get_default_decimals")]
    pub decimals: u8,
}

fn get_default_decimals() -> u8 {
    2
}

impl PriceListFormat {
    pub const MAX_GROUP_ATTRIBUTE_COUNT: usize = 8;
    pub const MAX_DECIMALS: u8 = 9;

    /// A price index infers no key: `documentId` would let one list's rows replace another's.
    pub const DEFAULT_PRIMARY_KEY: &str = "id";

    /// The attribute of a row that names its list. It is filterable in every price index.
    pub(crate) const LIST_ATTRIBUTE: &str = "list";
    pub(crate) const ROW_ATTRIBUTES: [&str; 4] = ["list", "documentId", "price", "factor"];
    /// The number columns of a table of rows.
    pub const AMOUNT_ATTRIBUTES: [&str; 2] = ["price", "factor"];

    /// Iterates over the paths that have a meaning in a row.
    pub fn iterate_row_attributes(&self) -> impl Iterator<Item = &str> {
        Self::ROW_ATTRIBUTES.into_iter().chain(self.group_attributes.iter().map(String::as_str))
    }

    /// Returns the id of the list of the canonical document `row`.
    pub fn find_list_id(row: &str) -> Option<Cow<'_, str>> {
        let field = iterate_fields(row).find(|field| field.key == Self::LIST_ATTRIBUTE)?;
        parse_document_id(field.value).ok().map(unescape_string)
    }

    /// Returns the cause if the format is invalid.
    pub(super) fn validate(&self) -> Result<(), String> {
        let Self { attribute, group_attributes, decimals } = self;
        if attribute.is_empty() || attribute.contains(['.', '*']) {
            return Err("`attribute` must be the name of one top-level attribute".into());
        } else if *decimals > Self::MAX_DECIMALS {
            return Err(format!("`decimals` must be at most {}", Self::MAX_DECIMALS));
        } else if group_attributes.len() > Self::MAX_GROUP_ATTRIBUTE_COUNT {
            let max_count = Self::MAX_GROUP_ATTRIBUTE_COUNT;
            return Err(format!("`groupAttributes` must have at most {max_count} attributes"));
        } else if group_attributes.iter().any(|name| name.is_empty() || name.contains('*')) {
            return Err("`groupAttributes` must have attribute names without `*`".into());
        }
        let reserved = Self::ROW_ATTRIBUTES.into_iter().chain([attribute.as_str()]);
        let names = reserved.map(str::to_lowercase).unique();
        match names.chain(group_attributes.iter().map(|it| it.to_lowercase())).duplicates().next() {
            None => Ok(()),
            Some(name) => Err(format!(
                "`{name}` in `groupAttributes` repeats `attribute`, another group attribute, or \
                 one of `list`, `documentId`, `price` and `factor`"
            )),
        }
    }

    /// Whether the top-level field `name` of a row can affect a price.
    pub(crate) fn reads_field(&self, name: &str) -> bool {
        Self::ROW_ATTRIBUTES.contains(&name)
            || self.group_attributes.iter().any(|path| crate::is_path_within(path, name))
    }
}

impl Settings {
    /// Returns `filterableAttributes` with the rule that `priceListFormat` implies.
    pub(crate) fn list_filterable_rules(&self) -> Vec<FilterableRule> {
        let implied = self.get_implied_filterable().map(|name| FilterableRule::Field(name.into()));
        self.filterable_attributes.iter().cloned().chain(implied).collect()
    }

    pub(crate) fn get_implied_filterable(&self) -> Option<&'static str> {
        self.price_list_format.as_ref().map(|_| PriceListFormat::LIST_ATTRIBUTE)
    }
}
