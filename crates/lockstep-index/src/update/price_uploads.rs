//! The checks of an upload to a price index that read several of its rows, its filter, or the rows
//! that it replaces.

use std::collections::{BTreeSet, HashMap, HashSet};

use lockstep_types::{ApiError, DocumentFormat, ErrorCode, FullFeed, WriteMethod};

use super::keyed_payload::KeyedPayload;
use crate::filter::parse_deletion_filter;
use crate::migration::TaskRules;
use crate::payload::RecordConverter;
use crate::segment::prices::{PriceRow, PriceRule, create_row_error, read_scalar_text};
use crate::versioning::{Decision, WriteResult};
use crate::{
    DecimalMark, IndexView, NumberSpelling, PriceListFormat, is_path_within, iterate_fields,
    parse_number_spelling,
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

/// Fails if a row of `payload` would not apply as it is written. Returns the positions of the
/// factor rows whose ignored columns must be checked.
fn check_upload(payload: &KeyedPayload, format: &PriceListFormat) -> Result<Vec<u32>, ApiError> {
    let source = payload.documents.format;
    // A restore keeps the rows that an earlier release has accepted.
    if source == DocumentFormat::StoredNdjson {
        return Ok(Vec::new());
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
    let is_checked = matches!(source, DocumentFormat::Csv { .. });
    Ok(chunks.into_iter().filter(|_| is_checked).flat_map(|it| it.factor_positions).collect())
}

fn locate_row_error(payload: &KeyedPayload, position: u32, cause: &str) -> ApiError {
    let converter = &mut RecordConverter::default();
    let id = payload.get_id(payload.read_document(position, converter));
    payload.documents.locate_error(position, create_row_error(id, cause))
}

/// Another row with the same conditions and another factor. The columns that tell the two apart are
/// conditions to their author, and the lower factor would apply to the parts of both.
struct RivalRow {
    id: String,
    ignored_names: BTreeSet<String>,
    /// The group attributes that the file has no column for.
    absent_paths: Vec<String>,
    has_group_column: bool,
}

impl RivalRow {
    /// Whether an update leaves the conditions to the row `stored`, so that the file's do not count.
    fn keeps_conditions(&self, stored: &str) -> bool {
        let is_absent = |name: &str| self.absent_paths.iter().any(|it| is_path_within(it, name));
        has_field(stored, &["factor"])
            && (!self.has_group_column
                || iterate_fields(stored).any(|it| it.value != "null" && is_absent(&it.name())))
    }
}

/// Returns the rivals of the rows at `factor_positions` that have one, by id.
fn find_rival_rows(
    payload: &KeyedPayload,
    factor_positions: &[u32],
    format: &PriceListFormat,
) -> HashMap<String, RivalRow> {
    let [converter, other_converter] = &mut [(); 2].map(|()| RecordConverter::default());
    let mut groups = HashMap::<_, Vec<_>>::new();
    for &position in factor_positions {
        if let Ok(PriceRow { list, rule: PriceRule::Factor { factor, group_values } }) =
            PriceRow::parse(payload.read_document(position, converter), format)
        {
            let key = (list.to_owned(), group_values.map(|value| value.map(str::to_owned)));
            groups.entry(key).or_default().push((position, factor));
        }
    }
    let mut pairs = Vec::new();
    for rows in groups.values() {
        let first = rows[0];
        let Some(&second) = rows.iter().find(|row| row.1 != first.1) else { continue };
        pairs.extend(
            rows.iter().map(|row| (row.0, if row.1 == first.1 { second } else { first }.0)),
        );
    }
    // Of the rows with one id, the last one names the rival on every replica.
    pairs.sort_unstable();
    let find_rival = |(position, other_position)| {
        let json = payload.read_document(position, converter);
        let other = payload.read_document(other_position, other_converter);
        let columns = iterate_fields(json).zip(iterate_fields(other));
        let names = columns.filter(|(own, other)| own.value != other.value).map(|it| it.0.name());
        let names = names.filter(|name| !format.reads_field(name) && *name != payload.primary_key);
        let has_column =
            |path: &str| iterate_fields(json).any(|it| is_path_within(path, &it.name()));
        let absent_paths = format.group_attributes.iter().filter(|path| !has_column(path));
        let rival = RivalRow {
            absent_paths: absent_paths.cloned().collect(),
            has_group_column: format.group_attributes.iter().any(|path| has_column(path)),
            id: payload.get_id(other).to_owned(),
            ignored_names: names.map(String::from).collect(),
        };
        let id = payload.get_id(json);
        (!rival.ignored_names.is_empty() && rival.id != id).then(|| (id.to_owned(), rival))
    };
    pairs.into_iter().filter_map(find_rival).collect()
}

fn has_field(json: &str, names: &[&str]) -> bool {
    iterate_fields(json).any(|field| names.contains(&field.key) && field.value != "null")
}

/// Fails at the first row with an amount that has the id of an earlier row of another list.
fn check_repeated_ids(payload: &KeyedPayload) -> Result<(), ApiError> {
    let converter = &mut RecordConverter::default();
    let find_conflict = |positions: &Vec<u32>| {
        let mut previous_list: Option<String> = None;
        positions.iter().find_map(|&position| {
            let json = payload.read_document(position, converter);
            let list = PriceListFormat::find_list_id(json)?;
            let other = previous_list.replace(list.to_string()).filter(|other| *other != *list)?;
            has_field(json, &PriceListFormat::AMOUNT_ATTRIBUTES).then_some((position, other))
        })
    };
    let conflict = payload.repeated_positions.values().filter_map(find_conflict).min();
    conflict.map_or(Ok(()), |(position, list)| {
        let cause = format!(
            "it would replace an earlier row of the list `{list}` (all lists share their ids, so \
             prefix each id with its list)"
        );
        Err(locate_row_error(payload, position, &cause))
    })
}

/// The lists whose rows an upload may write and replace.
enum ListScope {
    /// Of a full feed without a filter.
    All,
    /// Of a full feed whose filter names these.
    Named(HashSet<String>),
    /// Each row stays in the list that it has.
    Unchanged,
}

/// The checks of an upload that depend on the stored rows.
pub(super) struct PriceChecks {
    scope: ListScope,
    method: WriteMethod,
    rivals: HashMap<String, RivalRow>,
}

impl PriceChecks {
    /// Makes the checks that read only `payload`.
    pub fn new(
        payload: &KeyedPayload,
        method: WriteMethod,
        feed: Option<&FullFeed>,
        format: &PriceListFormat,
    ) -> Result<Self, ApiError> {
        let rivals = find_rival_rows(payload, &check_upload(payload, format)?, format);
        check_repeated_ids(payload)?;
        let scope = match feed.map(|feed| feed.filter.as_deref()) {
            None => ListScope::Unchanged,
            Some(None) => ListScope::All,
            Some(Some(filter)) => parse_deletion_filter(&filter.into())
                .ok()
                .and_then(|filter| filter.find_required_list_ids().map(HashSet::from_iter))
                .map_or(ListScope::Unchanged, ListScope::Named),
        };
        Ok(Self { scope, method, rivals })
    }

    /// Checks the valid row that `decision` leaves in place of the row `stored`, if there is one.
    pub fn check_row(
        &self,
        (id, stored): (&str, Option<&str>),
        decision: Decision,
        (row_document, result): (&str, &WriteResult),
    ) -> Result<(), ApiError> {
        if let Some(rival @ RivalRow { id: rival_id, ignored_names, .. }) = self.rivals.get(id)
            && (self.method == WriteMethod::Replace
                || !stored.is_some_and(|json| rival.keeps_conditions(json)))
        {
            let cause = format!(
                "only {ignored_names:?} tell it from the row `{rival_id}`, which has another \
                 `factor`, so the lower one would apply to the parts of both (add the column to \
                 `groupAttributes` or give it the name of one, or pass `csvMode=strict` to ignore it)"
            );
            return Err(create_row_error(id, &cause));
        }
        if !matches!(decision, Decision::Patch | Decision::Rewrite) {
            return Ok(());
        }
        let written = if result.is_verbatim { row_document } else { &result.document };
        let list = PriceListFormat::find_list_id(written).unwrap_or_default();
        let may_replace = |stored_list: &str| match &self.scope {
            ListScope::All => true,
            ListScope::Named(ids) => ids.contains(stored_list),
            // Without an amount, the write is no row of another contract.
            ListScope::Unchanged => !has_field(row_document, &PriceListFormat::AMOUNT_ATTRIBUTES),
        };
        let message = match (&self.scope, stored.and_then(PriceListFormat::find_list_id)) {
            (ListScope::Named(ids), _) if !ids.contains(&*list) => format!(
                "The price row `{id}` has the list `{list}`, which the `filter` of the feed does not \
                 name. List ids compare exactly."
            ),
            (_, Some(stored_list)) if stored_list != list && !may_replace(&stored_list) => format!(
                "The price row `{id}` of the list `{list}` would replace a row of the list \
                 `{stored_list}`. All lists share their ids, so prefix each id with its list. To \
                 move the row, first `PUT` only its id and `list`."
            ),
            _ => return Ok(()),
        };
        Err(ApiError::new(ErrorCode::InvalidPriceRow, message))
    }
}
