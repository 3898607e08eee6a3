//! Reads the quotes of one record, both by RFC 4180 and as a writer that never doubles them.

use super::row_parser::ends_with_size;

/// The result of reading quotes by RFC 4180.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum QuoteSyntax {
    WellFormed,
    /// Well-formed up to an end inside a quoted cell.
    Unclosed,
    Malformed,
}

/// Adjacent quotes.
struct QuoteRun<'a> {
    quote_count: usize,
    /// The text since the previous run.
    preceding_text: &'a [u8],
    starts_cell: bool,
    ends_cell: bool,
    starts_word: bool,
}

fn iterate_quote_runs(text: &[u8], delimiter: u8) -> impl Iterator<Item = QuoteRun<'_>> {
    let is_boundary = move |byte: &u8| [delimiter, b'\r', b'\n'].contains(byte);
    let is_significant = move |byte: &&u8| is_boundary(byte) || !byte.is_ascii_whitespace();
    let separates_words = move |byte: &u8| *byte == delimiter || byte.is_ascii_whitespace();
    let mut offset = 0;
    std::iter::from_fn(move || {
        let start = offset + memchr::memchr(b'"', &text[offset..])?;
        let quote_count = text[start..].iter().take_while(|&&byte| byte == b'"').count();
        let preceding_text = &text[offset..start];
        offset = start + quote_count;
        Some(QuoteRun {
            quote_count,
            preceding_text,
            starts_cell: text[..start].iter().rfind(is_significant).is_none_or(is_boundary),
            ends_cell: text[offset..].iter().find(is_significant).is_none_or(is_boundary),
            starts_word: preceding_text.last().is_none_or(|it| separates_words(it) || *it == b'(')
                && !text.get(offset).is_none_or(separates_words),
        })
    })
}

pub(super) fn classify_quotes(text: &[u8], delimiter: u8) -> QuoteSyntax {
    let mut is_quoted = false;
    for run in iterate_quote_runs(text, delimiter) {
        let has_valid_start = is_quoted || run.starts_cell;
        is_quoted ^= run.quote_count % 2 == 1;
        if !(has_valid_start && (is_quoted || run.ends_cell)) {
            return QuoteSyntax::Malformed;
        }
    }
    if is_quoted { QuoteSyntax::Unclosed } else { QuoteSyntax::WellFormed }
}

/// Whether a quote after `text` may be an inch mark, or the partner of a typographic quote.
pub(super) fn may_precede_inner_quote(text: &[u8]) -> bool {
    ends_with_size(text)
        || (!text.is_ascii()
            && String::from_utf8_lossy(text).matches(['„', '“', '”']).count() % 2 == 1)
}

/// A record whose quotes nest: one before a word opens, and any other closes. A quote after a digit
/// may also be an inch mark.
#[derive(Default)]
pub(super) struct QuoteScan {
    pub last_column: usize,
    /// Whether the last cell is open even if no quote is an inch mark.
    pub is_open: bool,
    /// The last column whose closing quote may be an inner one.
    pub doubtful_column: Option<usize>,
    /// The columns whose last quote may close a cell of an earlier record.
    pub end_columns: Vec<usize>,
    /// Whether such a quote is neither an inch mark nor the second of a pair.
    pub has_unmatched_end: bool,
    /// Whether a quote is alone between two delimiters, where it can open or close.
    pub has_isolated_quote: bool,
}

pub(super) fn scan_quotes(text: &[u8], delimiter: u8) -> QuoteScan {
    let mut scan = QuoteScan::default();
    // `optional_depth` counts the quotes that stay open if every possible inch mark is one.
    let (mut depth, mut optional_depth) = (0_usize, 0_usize);
    // The quotes of the cell that close nothing and may open, as in `Type-"A"`.
    let mut unpaired_count = 0;
    let count_delimiters = |text: &[u8]| memchr::memchr_iter(delimiter, text).count();
    for run in iterate_quote_runs(text, delimiter) {
        let delimiter_count = count_delimiters(run.preceding_text);
        if !scan.is_open && delimiter_count > 0 {
            scan.last_column += delimiter_count;
            (depth, unpaired_count) = (0, 0);
        }
        if !scan.is_open && run.starts_cell {
            depth = if run.ends_cell { run.quote_count % 2 } else { run.quote_count };
            scan.is_open = depth > 0;
            scan.has_isolated_quote |= scan.is_open && run.ends_cell;
            continue;
        }
        if run.starts_word {
            depth += run.quote_count;
            continue;
        }
        let may_be_text = may_precede_inner_quote(run.preceding_text);
        let (required_count, closable_count) = match (may_be_text, run.ends_cell) {
            (true, false) => (0, depth - usize::from(scan.is_open)),
            _ => (run.quote_count - usize::from(may_be_text), depth),
        };
        let closed_count = run.quote_count.min(closable_count);
        if !run.ends_cell {
            unpaired_count = required_count.saturating_sub(depth).abs_diff(unpaired_count);
        } else if run.quote_count > depth {
            let unmatched_count = (required_count - depth).saturating_sub(unpaired_count);
            if unmatched_count > optional_depth {
                scan.has_unmatched_end = true;
            } else if unmatched_count > 0 {
                optional_depth -= unmatched_count;
                scan.last_column = scan.doubtful_column.take().unwrap_or(scan.last_column);
            }
            scan.end_columns.push(scan.last_column);
        }
        optional_depth += closed_count.saturating_sub(required_count);
        depth -= closed_count;
        if scan.is_open && depth == 0 {
            scan.is_open = false;
            if optional_depth > 0 || !run.ends_cell {
                scan.doubtful_column = Some(scan.last_column);
            }
        }
    }
    if !scan.is_open {
        scan.last_column += count_delimiters(&text[memchr::memrchr(b'"', text).unwrap_or(0)..]);
    }
    scan
}
