//! The price lists that a request, a key or a token names, and who may name them.

use std::sync::Arc;

use itertools::Itertools;
use lockstep_index::{IndexView, Version, matches_attribute_pattern, parse_list_id};
use lockstep_parameters::{FromParameter, Parameter};
use lockstep_types::{ApiError, ErrorCode};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

/// Distinct ids of lists, in descending order of precedence.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PriceLists(pub Vec<String>);

impl PriceLists {
    pub const MAX_COUNT: usize = 16;

    /// Returns the cause if `values` are no ids or too many.
    pub fn from_values(values: &[Value]) -> Result<Self, String> {
        if values.len() > Self::MAX_COUNT {
            return Err(format!(
                "expected at most {} lists, found {}",
                Self::MAX_COUNT,
                values.len()
            ));
        }
        values.iter().map(parse_list_id).process_results(|ids| Self(ids.unique().collect()))
    }

    /// Refuses an empty array on a key or in a token. It was probably built from a shop without a
    /// contract, and on a key it would allow every list.
    pub fn check_not_empty(self) -> Result<Self, String> {
        if self.is_empty() {
            Err("expected at least one list. Omit it to apply none".into())
        } else {
            Ok(self)
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl FromParameter for PriceLists {
    fn read(parameter: Parameter<'_>) -> Result<Self, ApiError> {
        parameter.convert(|values: Vec<Value>| Ok(Self::from_values(&values)?))
    }

    fn build_schema() -> Value {
        json!({"type": "array", "items": {"type": ["string", "integer"]}, "maxItems": Self::MAX_COUNT})
    }
}

/// What a key or a tenant token allows of price lists. The default allows everything.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PriceAccess {
    pub key_lists: PriceLists,
    /// Present for a token, with the lists of its rule for the index.
    pub token_lists: Option<PriceLists>,
    /// The patterns of the price indexes that the key may read, unless it may read all.
    pub key_indexes: Option<Arc<[String]>>,
}

fn refuse_access(message: impl Into<String>) -> Result<(), ApiError> {
    Err(ApiError::new(ErrorCode::InvalidApiKey, message))
}

impl PriceAccess {
    /// Whether the credential stands for one shop, and so may not read the rows of all.
    fn is_shop(&self) -> bool {
        self.token_lists.is_some() || !self.key_lists.is_empty()
    }

    pub(crate) fn has_lists(&self) -> bool {
        !self.key_lists.is_empty() || self.token_lists.as_ref().is_some_and(|it| !it.is_empty())
    }

    fn covers_index(&self, price_index_uid: &str) -> bool {
        let matches_uid = |pattern: &String| matches_attribute_pattern(price_index_uid, pattern);
        self.key_indexes.as_ref().is_none_or(|patterns| patterns.iter().any(matches_uid))
    }

    /// Fails if the credential of a shop or a browser reads or writes a price index. `index` is the
    /// index `index_uid` of `version`.
    pub fn check_index(
        &self,
        version: &Version,
        (index_uid, index): (&str, &IndexView),
    ) -> Result<(), ApiError> {
        // An index that was swapped in without the setting still has contracts. Every row has `list`, which
        // spares other indexes the search for catalogs.
        let is_price_index = index.settings().price_list_format.is_some()
            || (index.field_distribution().contains_key("list")
                && version.iterate_catalog_uids(index_uid).next().is_some());
        if is_price_index && self.is_shop() {
            refuse_access(format!(
                "The index `{index_uid}` is a price index, so neither a tenant token nor an API key \
                 with `priceLists` can access it."
            ))
        } else if is_price_index && !self.covers_index(index_uid) {
            refuse_access(format!(
                "An API key whose only action is `search` can read the price index `{index_uid}` \
                 only if its `indexes` have that uid, without `*`."
            ))
        } else {
            Ok(())
        }
    }

    /// Returns the lists that apply to a search of `index` whose parameter is `requested`.
    pub(crate) fn select_lists<'a>(
        &'a self,
        version: &Version,
        (index_uid, index): (&str, &IndexView),
        requested: &'a PriceLists,
    ) -> Result<&'a [String], ApiError> {
        if !requested.is_empty() && self.is_shop() {
            refuse_access(
                "A request with a tenant token, or with an API key that has `priceLists`, cannot name `priceLists`.",
            )?;
        }
        let Some(price_index_uid) = &index.settings().price_list_index else {
            if self.has_lists() && version.is_former_catalog(index_uid) {
                let message = format!(
                    "Index `{index_uid}`: the `priceLists` of the API key or tenant token cannot \
                     apply, because the index no longer has the setting `priceListIndex`."
                );
                return Err(ApiError::new(ErrorCode::InvalidSearchPriceLists, message));
            }
            return Ok(&requested.0);
        };
        let named = self.token_lists.as_ref().unwrap_or(requested);
        if named.is_empty() {
            return Ok(&self.key_lists.0);
        }
        if !self.key_lists.is_empty() {
            refuse_access(
                "A tenant token cannot name `priceLists`, because its API key has them.",
            )?;
        } else if !self.covers_index(price_index_uid) {
            refuse_access(
                "Naming `priceLists` needs an API key that can search the price index. A key whose \
                 only action is `search` must have that uid in `indexes`, without `*`.",
            )?;
        }
        Ok(&named.0)
    }
}
