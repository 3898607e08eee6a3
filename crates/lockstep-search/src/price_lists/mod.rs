//! Gives each query the view of its index that has the effective prices under its lists.
//!
//! Nothing else in this crate knows of lists: filters, fields and hits read that view.

use std::borrow::Cow;
use std::sync::Arc;

use lockstep_index::{IndexView, Version};
use lockstep_types::{ApiError, ErrorCode};

use crate::SearchRequest;

/// Each view holds a bit for every document of its index until the request ends.
const MAX_VIEW_COUNT: usize = 100;

/// The uid of an index, and lists.
type ViewKey<'a> = (&'a str, &'a [String]);

/// Opens the indexes of one request. Queries with the same index and lists share a view.
pub(crate) struct IndexOpener<'a> {
    version: &'a Version,
    views: Vec<(ViewKey<'a>, Arc<IndexView>)>,
}

impl<'a> IndexOpener<'a> {
    pub fn new(version: &'a Version) -> Self {
        Self { version, views: Vec::new() }
    }

    /// Also checks that the credential of `request` may read the index, and may apply its lists.
    pub fn open_index(
        &mut self,
        index_uid: &'a str,
        request: &'a SearchRequest,
    ) -> Result<Cow<'a, Arc<IndexView>>, ApiError> {
        let (index, access) = (self.version.get_index(index_uid)?, &request.restrictions.prices);
        access.check_index(self.version, (index_uid, index))?;
        let key = (
            index_uid,
            access.select_lists(self.version, (index_uid, index), &request.price_lists)?,
        );
        if key.1.is_empty() {
            return Ok(Cow::Borrowed(index));
        } else if let Some((_, view)) = self.views.iter().find(|(other, _)| *other == key) {
            return Ok(Cow::Owned(view.clone()));
        } else if self.views.len() == MAX_VIEW_COUNT {
            let message = format!(
                "A request can have at most {MAX_VIEW_COUNT} different pairs of an index and `priceLists`."
            );
            return Err(ApiError::new(ErrorCode::InvalidSearchPriceLists, message));
        }
        let view = index.apply_price_lists(self.version, key.1);
        let view = Arc::new(view.map_err(|error| {
            ApiError::new(error.code, format!("Index `{index_uid}`: {}", error.message))
        })?);
        self.views.push((key, view.clone()));
        Ok(Cow::Owned(view))
    }
}
