//! The checks of an upload to a price index that read several of its rows, or its filter.

use std::collections::{BTreeSet, HashMap, HashSet};

use lockstep_types::{ApiError, DocumentFormat, ErrorCode, FullFeed};

use super::keyed_payload::KeyedPayload;
use crate::filter::parse_deletion_filter;
use crate::migration::TaskRules;
use crate::payload::RecordConverter;
use crate::segment::prices::{PriceRow, PriceRule, create_row_error, read_scalar_text};
use crate::versioning::{Decision, WriteResult};
use crate::{
    DecimalMark, IndexView, NumberSpelling, PriceListFormat, iterate_fields, parse_number_spelling,
};

/// Returns the format of `index`, if `rules` make the checks of this module.
pub(super) fn find_checked_format(index: &IndexView, rules: TaskRules) -> Option<&PriceListFormat> {
    index.settings().price_list_format.as_ref().filter(|_| rules.checks_price_cells())
}

/// What one pass over some rows finds.
#[derive(Default)]
struct ChunkFindings {
    /// The first row with an amount such as `"1.049"`, and the cause of its error.
    ambiguous_amount: Option<(u32, String)>,
    has_decimal_comma: bool,
    factor_positions: Vec<u32>,
}

impl ChunkFindings {
    fn add_row(&mut self, position: u32, json: &str) {
        for field in iterate_fields(json).filter(|field| field.value != "null") {
            if field.key == "factor" {
                self.factor_positions.push(position);
            }
            if !PriceListFormat::AMOUNT_ATTRIBUTES.contains(&field.key)
                || !field.value.starts_with('"')
            {
                continue;
            }
            match read_scalar_text(field.value).and_then(|text| parse_number_spelling(&text)) {
                Some(NumberSpelling::Ambiguous { point_json, comma_json }) => {
                    self.ambiguous_amount.get_or_insert_with(|| {
                        let cause = format!(
                            "its `{}` {} can mean {point_json} or {comma_json}, because another row \
                             has a decimal comma (write it as a JSON number)",
                            field.key, field.value
                        );
                        (position, cause)
                    });
                }
                Some(NumberSpelling::Unambiguous { decimal_mark, .. }) => {
                    self.has_decimal_comma |= decimal_mark == Some(DecimalMark::Comma);
                }
                None => {}
            }
        }
    }
}

/// Fails if a row of `payload` would not apply as it is written. With `only_updates_rows`, each row
/// keeps the conditions that it has.
pub(super) fn check_upload(
    payload: &KeyedPayload,
    only_updates_rows: bool,
    format: &PriceListFormat,
) -> Result<(), ApiError> {
    let source = payload.documents.format;
    // A restore keeps the rows that an earlier release has accepted.
    if source == DocumentFormat::StoredNdjson {
        return Ok(());
    }
    let chunks =
        payload.documents.visit_documents(|chunk: &mut ChunkFindings, position, json| {
            chunk.add_row(position, json);
            format.check_cells(payload.get_id(json), json, source)
        })?;
    if chunks.iter().any(|chunk| chunk.has_decimal_comma)
        && let Some((position, cause)) = chunks.iter().find_map(|it| it.ambiguous_amount.as_ref())
    {
        return Err(locate_row_error(payload, *position, cause));
    }
    if only_updates_rows || !matches!(source, DocumentFormat::Csv { .. }) {
        return Ok(());
    }
    let positions = chunks.iter().flat_map(|chunk| chunk.factor_positions.iter().copied());
    check_ignored_columns(payload, positions, format)
}

fn locate_row_error(payload: &KeyedPayload, position: u32, cause: &str) -> ApiError {
    let converter = &mut RecordConverter::default();
    let id = payload.get_id(payload.read_document(position, converter));
    payload.documents.locate_error(position, create_row_error(id, cause))
}

/// Fails if only a column that `format` ignores tells two factors of a table apart. That column is
/// a condition to its author, and the lower factor would apply to the parts of both rows.
fn check_ignored_columns(
    payload: &KeyedPayload,
    factor_positions: impl Iterator<Item = u32>,
    format: &PriceListFormat,
) -> Result<(), ApiError> {
    let [converter, other_converter] = &mut [(); 2].map(|()| RecordConverter::default());
    let mut first_rows = HashMap::new();
    for position in factor_positions {
        let json = payload.read_document(position, converter);
        let Ok(PriceRow { list, rule: PriceRule::Factor { factor, group_values } }) =
            PriceRow::parse(json, format)
        else {
            continue;
        };
        let key = (list.to_owned(), group_values.map(|value| value.map(str::to_owned)));
        let (first_position, first_factor) = *first_rows.entry(key).or_insert((position, factor));
        if first_factor == factor {
            continue;
        }
        let other = payload.read_document(first_position, other_converter);
        let columns = iterate_fields(json).zip(iterate_fields(other));
        let names = columns.filter(|(own, other)| own.value != other.value).map(|it| it.0.name());
        let names = BTreeSet::from_iter(
            names.filter(|name| !format.reads_field(name) && *name != payload.primary_key),
        );
        if !names.is_empty() && payload.get_id(other) != payload.get_id(json) {
            let cause = format!(
                "only {names:?} tell it from the row `{}`, which has another `factor`, so the lower \
                 one would apply to the parts of both (add the column to `groupAttributes` or give \
                 it the name of one; pass `skipCreation=true` if a `PUT` only changes stored rows, \
                 or `csvMode=strict` to ignore the column)",
                payload.get_id(other)
            );
            return Err(locate_row_error(payload, position, &cause));
        }
    }
    Ok(())
}

/// The lists that a full feed with a filter may change.
pub(super) struct FeedLists {
    /// `None` if the filter names no lists. Each row then stays in the list that it has.
    ids: Option<HashSet<String>>,
}

impl FeedLists {
    pub fn new(feed: Option<&FullFeed>) -> Option<Self> {
        let filter = parse_deletion_filter(&feed?.filter.as_deref()?.into()).ok()?;
        Some(Self { ids: filter.find_required_list_ids().map(HashSet::from_iter) })
    }

    /// Checks the valid row that `decision` leaves in place of the row `stored`, if there is one.
    pub fn check_row(
        &self,
        (id, stored): (&str, Option<&str>),
        decision: Decision,
        (row_document, result): (&str, &WriteResult),
    ) -> Result<(), ApiError> {
        if !matches!(decision, Decision::Patch | Decision::Rewrite) {
            return Ok(());
        }
        let written = if result.is_verbatim { row_document } else { &result.document };
        let list = PriceListFormat::find_list_id(written).unwrap_or_default();
        let is_named = |list: &str| self.ids.as_ref().map(|ids| ids.contains(list));
        let message = match stored.and_then(PriceListFormat::find_list_id) {
            _ if is_named(&list) == Some(false) => format!(
                "The price row `{id}` has the list `{list}`, which the `filter` of the feed does not \
                 name. List ids compare exactly."
            ),
            Some(stored_list) if stored_list != list && is_named(&stored_list) != Some(true) => {
                format!(
                    "The price row `{id}` of the list `{list}` would replace a row of the list \
                     `{stored_list}`. All lists share their ids, so prefix each id with its list."
                )
            }
            _ => return Ok(()),
        };
        Err(ApiError::new(ErrorCode::InvalidPriceRow, message))
    }
}
