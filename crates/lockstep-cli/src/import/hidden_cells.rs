//! The hidden rows, columns and zeros of a sheet, which the cell reader does not report.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{BufReader, Cursor};
use std::ops::RangeInclusive;

use anyhow::{Context, Result};
use quick_xml::events::Event;
use zip::ZipArchive;

type Archive<'a> = ZipArchive<Cursor<&'a [u8]>>;

/// The attributes of an XML element, by their names without a namespace prefix.
type Attributes = BTreeMap<String, String>;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub(super) enum HiddenCellMode {
    /// Import only what the sheet shows
    Skip,
    /// Import hidden values too
    Include,
}

/// Rows and columns count from 0.
#[derive(Default)]
pub(super) struct HiddenRanges {
    rows: BTreeSet<u32>,
    columns: Vec<RangeInclusive<u32>>,
    /// Whether the sheet's view shows a zero only under a format with a section for it.
    pub hides_zeros: bool,
}

impl HiddenRanges {
    pub fn read(workbook: &[u8], sheet_name: &str) -> Result<Self> {
        let archive = &mut ZipArchive::new(Cursor::new(workbook))?;
        let sheet_path = find_sheet_path(archive, sheet_name)?;
        let (mut ranges, mut row_number) = (Self::default(), 0_u32);
        visit_elements(archive, &sheet_path, &["row", "col", "sheetView"], |name, attributes| {
            let get_text = |name: &str| attributes.get(name).map_or("", String::as_str);
            let get_number = |name| get_text(name).parse::<u32>().ok();
            let is_hidden = matches!(get_text("hidden"), "1" | "true")
                || ["ht", "width"].iter().any(|size| get_text(size).parse() == Ok(0.0));
            if name == "sheetView" {
                ranges.hides_zeros |= matches!(get_text("showZeros"), "0" | "false");
            } else if name == "row" {
                row_number = get_number("r").unwrap_or(row_number.saturating_add(1));
                ranges.rows.extend(row_number.checked_sub(1).filter(|_| is_hidden));
            } else if let (true, Some(min), Some(max @ 1..)) =
                (is_hidden, get_number("min"), get_number("max"))
            {
                ranges.columns.push(min.saturating_sub(1)..=max - 1);
            }
        })?;
        Ok(ranges)
    }

    pub fn contains_cell(&self, (row, column): (u32, u32)) -> bool {
        self.rows.contains(&row) || self.columns.iter().any(|range| range.contains(&column))
    }
}

fn find_sheet_path(archive: &mut Archive, sheet_name: &str) -> Result<String> {
    let workbook_path = find_related_path(archive, "", |relationship| {
        relationship.get("Type").is_some_and(|name| name.ends_with("/officeDocument"))
    })?;
    let mut id = None;
    visit_elements(archive, &workbook_path, &["sheet"], |_, mut attributes| {
        if attributes.get("name").is_some_and(|name| name == sheet_name) {
            id = attributes.remove("id");
        }
    })?;
    find_related_path(archive, &workbook_path, |relationship| relationship.get("Id") == id.as_ref())
}

/// Returns the target of the relationship of the part at `path` that `is_match` accepts.
fn find_related_path(
    archive: &mut Archive,
    path: &str,
    is_match: impl Fn(&Attributes) -> bool,
) -> Result<String> {
    let (directory, name) = path.split_at(path.rfind('/').map_or(0, |offset| offset + 1));
    let (relationships_path, mut target) = (format!("{directory}_rels/{name}.rels"), None);
    visit_elements(archive, &relationships_path, &["Relationship"], |_, mut attributes| {
        if is_match(&attributes) {
            target = attributes.remove("Target");
        }
    })?;
    let target = target.with_context(|| format!("{relationships_path} lacks a relationship"))?;
    Ok(target.strip_prefix('/').map_or_else(|| format!("{directory}{target}"), str::to_owned))
}

/// Calls `visit` for each element of the part at `path` that has one of `names`.
fn visit_elements(
    archive: &mut Archive,
    path: &str,
    names: &[&str],
    mut visit: impl FnMut(&str, Attributes),
) -> Result<()> {
    // The names of parts are case-insensitive.
    let is_part = |name: &str| name.replace('\\', "/").eq_ignore_ascii_case(path);
    let position = archive.file_names().position(|name| name.is_ok_and(|name| is_part(&name)));
    let part =
        archive.by_index(position.with_context(|| format!("the part {path} is missing"))?)?;
    let (mut reader, mut buffer) = (quick_xml::Reader::from_reader(BufReader::new(part)), vec![]);
    loop {
        match reader.read_event_into(&mut buffer)? {
            Event::Start(element) | Event::Empty(element)
                if names.contains(&element.local_name().as_ref()) =>
            {
                let attributes = element.attributes().map(|attribute| {
                    let attribute = attribute?;
                    let value = attribute.normalized_value(quick_xml::XmlVersion::Implicit1_0)?;
                    Ok((attribute.key.local_name().as_ref().to_owned(), value.into_owned()))
                });
                visit(element.local_name().as_ref(), attributes.collect::<Result<_>>()?);
            }
            Event::Eof => return Ok(()),
            _ => {}
        }
        buffer.clear();
    }
}
