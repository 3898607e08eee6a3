//! The view of a catalog that has the effective prices of some lists.

use std::sync::Arc;

use lockstep_types::{ApiError, ErrorCode};

use super::Contract;
use crate::columns::{PricedField, SegmentPrices};
use crate::migration::TaskRules;
use crate::{FilterableFeatures, IndexView, SegmentView, Version, apply_patch};

fn create_error(message: String) -> ApiError {
    ApiError::new(ErrorCode::InvalidSearchPriceLists, message)
}

impl IndexView {
    /// Returns a view for one search, in which the effective prices under `lists` replace the
    /// stored ones. `self` is an index of `version`.
    pub fn apply_price_lists(&self, version: &Version, lists: &[String]) -> Result<Self, ApiError> {
        let Some(uid) = &self.settings().price_list_index else {
            let message =
                "`priceLists` needs the setting `priceListIndex`, which this index lacks.";
            return Err(create_error(message.into()));
        };
        let price_index = version.indexes.get(uid).ok_or_else(|| {
            create_error(format!("`priceListIndex` names the index `{uid}`, which does not exist."))
        })?;
        let format = price_index.settings().price_list_format.as_ref().ok_or_else(|| {
            create_error(format!(
                "`priceListIndex` names the index `{uid}`, which has no `priceListFormat`."
            ))
        })?;
        let is_filterable = |path: &&String| {
            let features = self.settings().get_filterable_features(path);
            features.as_ref().is_some_and(FilterableFeatures::is_filterable)
        };
        if let Some(path) = format.group_attributes.iter().find(|path| !is_filterable(path)) {
            return Err(create_error(format!(
                "The group attribute `{path}` of the index `{uid}` must be in the \
                 `filterableAttributes` of this index."
            )));
        }
        if let Some((catalog, prices)) = self.get_placement().zip(price_index.get_placement())
            && !prices.is_whole_beside(catalog)
        {
            let shards = Vec::from_iter(catalog.list_shards());
            let message = format!(
                "Price lists need all of the index `{uid}` in each shard of this index. Create it with \
                 `\"shards\": {shards:?}` and `\"replicated\": true`."
            );
            return Err(ApiError::new(ErrorCode::FeatureNotSupported, message));
        }
        let rules = TaskRules { engine_version: version.engine_version };
        let contract = Arc::new(Contract::new(price_index, format, lists, rules));
        let has_column = self.settings().has_column(&format.attribute);
        let mut view =
            Self { priced_attribute: Some(format.attribute.as_str().into()), ..self.clone() };
        for segment in &mut view.segments {
            segment.effective_prices =
                Some(Arc::new(SegmentPrices::new(contract.clone(), has_column)));
        }
        Ok(view)
    }

    /// The attribute that price lists replace in this view.
    pub fn get_priced_attribute(&self) -> Option<&str> {
        self.priced_attribute.as_deref()
    }
}

impl SegmentView {
    /// Like [`Self::read_document`], with the effective price if price lists apply.
    #[inline]
    pub fn read_priced_document<'a>(&self, ordinal: u32, buffer: &'a mut Vec<u8>) -> &'a str {
        let Some(prices) = &self.effective_prices else {
            return self.read_document(ordinal, buffer);
        };
        let mut document = self.read_document(ordinal, buffer).to_owned();
        if let Some(price) = PricedField::new(self, prices).find_document_price(ordinal, &document)
        {
            prices.verify_net_prices(self, ordinal);
            let mut patch = b"{".to_vec();
            serde_json::to_writer(&mut patch, prices.get_attribute()).expect("a Vec accepts it");
            patch.push(b':');
            price.write_json(&mut patch);
            patch.push(b'}');
            apply_patch(&mut document, str::from_utf8(&patch).expect("JSON is UTF-8"), |_, _| {});
        }
        *buffer = document.into_bytes();
        simdutf8::basic::from_utf8(buffer).expect("it was a string")
    }
}
