//! `facetRanges`. A range is counted as a facet value, which is its lower bound.

use lockstep_index::FacetOrder;
use lockstep_index::columns::{Number, ValueKey};
use lockstep_index::filter::{WorkScale, describe_filterable_attributes};
use lockstep_types::{ApiError, ErrorCode, WorkContext};

use crate::facet_paths::is_filterable;
use crate::facets::{FacetRequest, Facets};
use crate::json::{write_key, write_member, write_separator};
use crate::query_set::BoundQuery;
use crate::request::FacetRanges;

/// Returns the facets that count the ranges of `query`, and charges `work` for them.
pub(crate) fn list_range_facets<'a>(
    BoundQuery { index, request, .. }: BoundQuery<'a>,
    work: &WorkContext,
) -> Result<Vec<FacetRequest<'a>>, ApiError> {
    let create_request = |(path, bounds): (&'a String, &Vec<Number>)| {
        if !is_filterable(index.settings(), path) {
            let available = describe_filterable_attributes(index.settings());
            let message =
                format!("Invalid `facetRanges`: Attribute `{path}` is not filterable. {available}");
            return Err(ApiError::new(ErrorCode::InvalidSearchFacetRanges, message));
        }
        for bound in index.settings().find_range_bounds(path).into_iter().flatten() {
            request
                .restrictions
                .excluded
                .check_path(&bound, ErrorCode::InvalidSearchFacetRanges)?;
        }
        work.charge_units(WorkScale::new(index).get_field_units())?;
        let facet = FacetRequest::new(index, path, Some(FacetOrder::Alpha), Some(bounds.len()));
        Ok(FacetRequest { counts_ranges: true, ..facet })
    };
    request.facet_ranges.iter().flat_map(|ranges| &ranges.0).map(create_request).collect()
}

/// Writes the member `facetRanges`. `facets` are the results of [`list_range_facets`].
pub(crate) fn write_ranges(ranges: &FacetRanges, facets: &Facets<'_>, output: &mut Vec<u8>) {
    write_key(output, "facetRanges");
    output.push(b'{');
    for (path, bounds) in &ranges.0 {
        let values = facets.0.get(path.as_str()).into_iter().flat_map(|facet| &facet.values);
        let mut values = values.peekable();
        write_key(output, path);
        output.push(b'[');
        for (index, &from) in bounds.iter().enumerate() {
            write_separator(output);
            output.extend_from_slice(br#"{"from":"#);
            from.write_json(output);
            output.extend_from_slice(br#","to":"#);
            match bounds.get(index + 1) {
                Some(to) => to.write_json(output),
                None => output.extend_from_slice(b"null"),
            }
            let value = values.next_if(|it| it.value.key == ValueKey::Number(from));
            write_member(output, "count", &value.map_or(0, |it| it.count));
            output.push(b'}');
        }
        output.push(b']');
    }
    output.push(b'}');
}
