//! Reads a CSV payload as version 1 did. That release validated it before it registered the task.

use serde_json::Value;

use crate::RawField;

const COMMON_DELIMITERS: [char; 4] = [',', ';', '\t', '|'];
const LINE_ENDS: [char; 2] = ['\r', '\n'];

struct RowReader<'a> {
    input: &'a str,
    delimiter: char,
    /// Whether one space after a delimiter belongs to the delimiter.
    skips_space: bool,
}

impl RowReader<'_> {
    /// Returns the cells of the next row that is not blank, and the number of spaces skipped.
    fn read_row(&mut self) -> Option<(Vec<String>, usize)> {
        while !self.input.is_empty() {
            let (mut cells, mut space_count) = (vec![self.read_cell()], 0);
            while self.skip_character(self.delimiter) {
                let may_skip = self.skips_space && self.delimiter != ' ';
                space_count += usize::from(may_skip && self.skip_character(' '));
                cells.push(self.read_cell());
            }
            self.input = self.input.trim_start_matches(LINE_ENDS);
            if cells.iter().any(|cell| !cell.trim_ascii().is_empty()) {
                return Some((cells, space_count));
            }
        }
        None
    }

    fn skip_character(&mut self, character: char) -> bool {
        self.input.strip_prefix(character).map(|rest| self.input = rest).is_some()
    }

    fn read_cell(&mut self) -> String {
        let mut cell = String::new();
        let mut is_first_quote = true;
        while self.skip_character('"') {
            cell.extend((!std::mem::take(&mut is_first_quote)).then_some('"'));
            let (content, rest) = self.input.split_once('"').unwrap_or((self.input, ""));
            cell.push_str(content);
            self.input = rest;
        }
        let length = self.input.find([self.delimiter, '\r', '\n']).unwrap_or(self.input.len());
        cell.push_str(&self.input[..length]);
        self.input = &self.input[length..];
        cell
    }
}

/// Returns the delimiter that the first row uses outside quotes, and a comma if it uses several.
fn detect_delimiter(input: &str) -> char {
    let (mut delimiter, mut is_quoted, mut may_open_quote) = (None, false, true);
    for character in input.chars() {
        if character == '"' && (is_quoted || may_open_quote) {
            is_quoted = !is_quoted;
        } else if !is_quoted && LINE_ENDS.contains(&character) {
            break;
        } else if !is_quoted {
            may_open_quote = COMMON_DELIMITERS.contains(&character);
            if may_open_quote && delimiter != Some(',') {
                delimiter = Some(character);
            }
        }
    }
    delimiter.unwrap_or(',')
}

/// Returns the canonical JSON of each row.
pub(super) fn read_documents(mut input: &str, delimiter: Option<u8>) -> Vec<String> {
    let mut delimiter = delimiter.map(char::from);
    let is_padding =
        |character| " \"".contains(character) || COMMON_DELIMITERS.contains(&character);
    while !input.is_empty() {
        let (line, rest) = input.split_once(LINE_ENDS).unwrap_or((input, ""));
        match line.as_bytes() {
            [b's', b'e', b'p', b'=', byte] => drop(delimiter.get_or_insert((*byte).into())),
            _ if line.chars().all(is_padding) => {}
            _ => break,
        }
        input = rest;
    }
    let delimiter = delimiter.unwrap_or_else(|| detect_delimiter(input));
    let mut reader = RowReader { input, delimiter, skips_space: true };
    let Some((labels, space_count)) = reader.read_row() else { return Vec::new() };
    reader.skips_space = space_count + 1 == labels.len();
    let columns = Vec::from_iter(labels.iter().map(|label| parse_label(label.trim())));
    let convert_row = |(cells, _): (Vec<String>, usize)| {
        let mut document = vec![b'{'];
        for (position, (cell, (key, column_type))) in cells.iter().zip(&columns).enumerate() {
            if position == 0 || !labels[position].trim().is_empty() {
                RawField { key, value: &convert_cell(cell, column_type) }.append_to(&mut document);
            }
        }
        String::from_utf8(document).expect("the cells are UTF-8") + "}"
    };
    std::iter::from_fn(|| reader.read_row()).map(convert_row).collect()
}

/// Returns the escaped field name and the type of a header cell.
fn parse_label(label: &str) -> (String, &'static str) {
    let find_type = |(name, suffix): (_, &str)| {
        let types = ["string", "number", "boolean"];
        Some((name, types.into_iter().find(|known| suffix.eq_ignore_ascii_case(known))?))
    };
    let (name, column_type) =
        label.rsplit_once(':').and_then(find_type).unwrap_or((label, "string"));
    let quoted_name = Value::from(name).to_string();
    (quoted_name[1..quoted_name.len() - 1].to_owned(), column_type)
}

fn convert_cell(cell: &str, column_type: &str) -> String {
    match (column_type, cell.trim()) {
        ("string", _) if !cell.is_empty() => Value::from(cell).to_string(),
        (_, "") => "null".to_owned(),
        ("boolean", text) => text.to_ascii_lowercase(),
        // Respells `+1`, `007`, `.5` and `5.`, and leaves a JSON number as it is.
        (_, text) => {
            let sign = if text.starts_with('-') { "-" } else { "" };
            let digits = text.trim_start_matches(['+', '-', '0']).trim_end_matches('.');
            let zero =
                if digits.starts_with(|first: char| first.is_ascii_digit()) { "" } else { "0" };
            format!("{sign}{zero}{digits}")
        }
    }
}
