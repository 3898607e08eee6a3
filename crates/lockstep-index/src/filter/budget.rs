//! The work that a read is charged before it runs.
//!
//! Every replica must refuse the same requests, so a charge follows from the request and from the
//! index's totals, never from its segments or caches. Each is about the time in nanoseconds that the
//! operation takes when most documents match.
//!
//! On 12 million documents of 500 bytes, the budget allows any one of these:
//!
//! | Operation | Count |
//! | --- | --- |
//! | Equality conditions | 10,000 |
//! | Ranges and other conditions | 1,000 |
//! | Facets and sort criteria | 250 |
//! | Conditions, facets and sort criteria on an effective price | 60 |
//! | Separate `CONTAINS` scans; all conditions on one attribute that `OR` joins count as two | 10 |
//! | Hits that the queries before the last one rank, including those before `offset` | 2 million |
//! | Ranked hits times the sort criteria and custom ranking rules past the 16th | 2 million |
//! | Fields in the hits, again for highlights and for match positions, times the displayed and retrieved attributes past the 256th. Keys that repeat in the same order count once | 500 million |
//! | Values that facets read under `distinct` | 75 million |
//! | Values that facets return | 4 million |
//! | Different queries with phrases, if over 200 MB of the index are documents of 16 KiB or more | 8 |
//! | Array elements that `distinct` reads | 3 to 100 million |
//! | Stored size of the hits | 2 GB |
//! | Text that is highlighted, cropped or searched for match positions | 100 MB; less with several of these, or with many query words |

use lockstep_types::{ApiError, ErrorCode, WorkContext};

use super::{Condition, Expression, Filter};
use crate::IndexView;
use crate::limits::MAX_DOCUMENT_BYTES;

/// Charges stop growing here, so that ordinary requests fit the budget on an index of any size.
const MAX_CHARGED_DOCUMENT_COUNT: u64 = 16_000_000;
/// Looking one value up in the dictionaries of all segments.
const LOOKUP_UNITS: u64 = 2000;

/// A document of this size can repeat one word so often that its positions dominate a phrase's cost.
const MIN_LONG_DOCUMENT_BYTES: u64 = 16 << 10;
/// A request may have this many texts with phrases on any index.
const MIN_PHRASE_TEXT_COUNT: u64 = 8;

/// The charge for ranking a hit covers this many sort keys.
const INCLUDED_SORT_KEY_COUNT: usize = 16;
/// Each further key is charged for its memory, which every segment's candidates need again.
const SORT_KEY_UNITS: u64 = 1000;

/// The size of an index, as far as work depends on it.
#[derive(Clone, Copy)]
pub struct WorkScale {
    document_count: u64,
    document_bytes: u64,
    long_document_bytes: u64,
}

impl WorkScale {
    /// No index is charged more for a filter.
    pub(crate) const MAX: Self = Self {
        document_count: MAX_CHARGED_DOCUMENT_COUNT,
        document_bytes: MAX_CHARGED_DOCUMENT_COUNT * MAX_DOCUMENT_BYTES as u64,
        long_document_bytes: 0,
    };

    pub fn new(index: &IndexView) -> Self {
        let totals = index.get_global_totals();
        let count = totals.document_count;
        let document_count = count.min(MAX_CHARGED_DOCUMENT_COUNT);
        let mean_bytes = totals.document_bytes / count.max(1);
        let long_document_bytes = totals.estimate_bytes_from(MIN_LONG_DOCUMENT_BYTES);
        Self { document_count, document_bytes: document_count * mean_bytes, long_document_bytes }
    }

    /// The number of documents, or that of the values if each has `value_bytes` of JSON. Few
    /// documents may have long arrays.
    fn estimate_value_count(self, value_bytes: u64) -> u64 {
        (self.document_bytes / value_bytes).clamp(self.document_count, MAX_CHARGED_DOCUMENT_COUNT)
    }

    /// One facet or one sort criterion.
    pub fn get_field_units(self) -> u64 {
        10 * LOOKUP_UNITS + self.estimate_value_count(128) / 2
    }

    /// Matching one text, whose own budget shortens it instead of refusing it.
    pub fn get_text_units(self, has_phrase: bool) -> u64 {
        let max_phrase_units = WorkContext::REQUEST_UNITS / (MIN_PHRASE_TEXT_COUNT + 1);
        let phrase_units =
            if has_phrase { self.long_document_bytes.min(max_phrase_units) } else { 0 };
        10 * LOOKUP_UNITS + self.document_count / 8 + phrase_units
    }

    /// Reading one field of every match under `distinct`.
    pub fn get_distinct_units(self) -> u64 {
        8 * self.document_count
    }

    /// One condition, facet or sort criterion on the effective price, beyond its ordinary charge.
    pub fn get_price_units(self) -> u64 {
        2 * self.document_count
    }

    /// Ranking the first `hit_count` documents.
    pub fn get_ranking_units(self, hit_count: usize) -> u64 {
        100 * self.document_count.min(hit_count as u64)
    }

    /// Holding `criterion_count` sort keys for each of `hit_count` documents.
    pub fn get_sort_key_units(self, hit_count: usize, criterion_count: usize) -> u64 {
        let key_count = criterion_count.saturating_sub(INCLUDED_SORT_KEY_COUNT) as u64;
        SORT_KEY_UNITS * key_count * self.document_count.min(hit_count as u64)
    }

    /// The rest of the time that ranking `hit_count` matches takes. It is charged only if another
    /// query follows, so that a single query can reach any page.
    pub fn get_deferred_ranking_units(self, hit_count: usize) -> u64 {
        9 * self.get_ranking_units(hit_count)
    }

    pub fn get_filter_units(self, filter: &Filter) -> u64 {
        self.sum_units(&filter.0)
    }

    pub(crate) fn check_deletion_work(self, filter: &Filter) -> Result<(), ApiError> {
        WorkContext::default().charge_units(self.get_filter_units(filter)).map_err(|error| {
            ApiError::new(ErrorCode::InvalidDocumentFilter, ApiError::from(error).message)
        })
    }

    fn sum_units(self, expression: &Expression) -> u64 {
        let (count, value_count) = (self.document_count, self.estimate_value_count(32));
        match expression {
            Expression::Condition { condition: Condition::In(literals), .. } => {
                let literal_count = literals.len() as u64;
                literal_count * LOOKUP_UNITS + (literal_count * count / 64).min(2 * count)
            }
            Expression::Condition { condition: Condition::Spellings(spellings), .. } => {
                spellings.len() as u64 * LOOKUP_UNITS + value_count / 8
            }
            // It reads the attribute's distinct values, which the size of the documents bounds.
            Expression::Condition { condition: Condition::Contains(substrings), .. } => {
                let pattern_bytes: usize = substrings.patterns.iter().map(String::len).sum();
                let scan_units = (self.document_bytes / 32).max(10 * value_count);
                100 * pattern_bytes as u64 + scan_units * substrings.patterns.len().min(2) as u64
            }
            Expression::Condition { .. } => LOOKUP_UNITS + value_count / 8,
            Expression::Range { condition, .. } => {
                let literal_count =
                    if let Condition::In(list) = condition { list.len() } else { 1 };
                (literal_count as u64 + 1) * LOOKUP_UNITS + value_count / 4
            }
            Expression::Elements { inner, .. } => value_count / 4 + self.sum_units(inner),
            Expression::Documents(_) => LOOKUP_UNITS,
            Expression::Not(operand) => count / 64 + self.sum_units(operand),
            Expression::And(operands) | Expression::Or(operands) | Expression::Stored(operands) => {
                operands.iter().map(|operand| self.sum_units(operand)).sum()
            }
        }
    }
}
