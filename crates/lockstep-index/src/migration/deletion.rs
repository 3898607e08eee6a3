//! Evaluates the filter of a task under the rules of cluster versions 2 and 3.
//!
//! A column keeps the written text of every value, so a condition needs only other codes. Only the
//! element conditions of version 2 need other columns, which are built in memory.

use std::convert::Infallible;
use std::ops::Bound::{Excluded, Included};
use std::ops::{Range, RangeBounds};

use aho_corasick::AhoCorasick;
use croaring::Bitmap;

use super::TaskRules;
use crate::SegmentView;
use crate::columns::layout::FIRST_VALUE_CODE;
use crate::columns::{
    CodeSet, Column, Columns, ColumnsBuilder, LAST_MONTH_PREFIX, MAX_BUILDER_BYTES,
    is_last_day_timestamp, normalize_timestamp,
};
use crate::filter::{Condition, Filter, Literal};
use crate::parallel::map_in_parallel;
use crate::schema::Schema;

/// Documents whose columns one thread builds at a time.
const CHUNK_LENGTH: usize = 1 << 14;

impl TaskRules {
    /// Returns the live documents of `segment` that `filter` matches. `schema` is that of `segment`.
    pub fn select_documents(
        self,
        filter: &Filter,
        schema: &Schema,
        segment: &SegmentView,
    ) -> Bitmap {
        if self.compares_list_ids_exactly() {
            return filter.resolve_list_ids(&schema.settings).bind_segment(segment).evaluate();
        } else if !self.has_version_3_conditions() {
            return filter.bind_segment(segment).evaluate();
        }
        let filter = filter.map_conditions(&|it| self.convert_condition(it.clone(), schema));
        match self.has_inexact_elements(schema.label) && filter.reads_elements() {
            true => select_with_inexact_elements(&filter, schema, segment),
            false => filter.bind_segment(segment).evaluate(),
        }
    }

    fn convert_condition(self, mut condition: Condition, schema: &Schema) -> Condition {
        if matches!(condition, Condition::Exists | Condition::IsNull | Condition::IsEmpty)
            || condition.is_interval()
        {
            return condition;
        }
        if self.has_version_2_conditions() {
            condition = Condition::Custom(condition.into(), resolve_in_version_2);
        } else if matches!(condition, Condition::Contains(_))
            || list_literals(&mut condition).iter().any(|it| is_last_day_literal(it))
        {
            condition = Condition::Custom(condition.into(), resolve_in_version_3);
        }
        match self.reads_one_spelling(schema.label) {
            true => Condition::Custom(condition.into(), resolve_first_spellings),
            false => condition,
        }
    }
}

fn list_literals(condition: &mut Condition) -> Vec<&mut Literal> {
    match condition {
        Condition::In(literals) => literals.iter_mut().collect(),
        Condition::Range(lower, upper) => {
            Vec::from_iter([lower, upper].into_iter().filter_map(|bound| match bound {
                Included(literal) | Excluded(literal) => Some(literal),
                _ => None,
            }))
        }
        _ => Vec::new(),
    }
}

fn is_last_day_literal(literal: &Literal) -> bool {
    literal.written_timestamp.as_deref().is_some_and(is_last_day_timestamp)
}

/// Returns `condition` with its timestamps of the last day as plain text.
fn restore_last_day_literals(condition: &Condition) -> Condition {
    let mut condition = condition.clone();
    for literal in list_literals(&mut condition) {
        if let Some(text) = literal.written_timestamp.take_if(|it| is_last_day_timestamp(it)) {
            literal.text = text;
        }
    }
    condition
}

fn find_last_month_codes(column: &Column) -> Range<u32> {
    let prefix = LAST_MONTH_PREFIX.as_bytes();
    column.find_strings(|text| text[..text.len().min(prefix.len())].cmp(prefix))
}

/// Returns `base`, except that `decide` may return another result for each of `codes`.
fn override_codes(
    column: &Column,
    base: &CodeSet,
    codes: Range<u32>,
    decide: impl Fn(u32) -> Option<bool>,
) -> CodeSet {
    let split_range =
        |it: Range<u32>| [it.start..it.end.min(codes.start), it.start.max(codes.end)..it.end];
    let inside = codes.clone().filter(|&code| decide(code).unwrap_or_else(|| base.contains(code)));
    let outside = base.iterate_ranges().flat_map(split_range);
    CodeSet::new(column, outside.chain(inside.map(|code| code..code + 1)))
}

fn resolve_in_version_3(condition: &Condition, column: &Column) -> CodeSet {
    let current = condition.resolve_codes(column);
    if let Condition::Contains(substrings) = condition {
        let codes = column.get_timestamps().map_or(0..0, |timestamps| timestamps.codes.clone());
        let is_match = |code| Some(substrings.occurs_in(&column.get_written_text(code)));
        return override_codes(column, &current, codes, is_match);
    }
    let as_written = restore_last_day_literals(condition).resolve_codes(column);
    override_codes(column, &as_written, find_last_month_codes(column), |code| {
        normalize_timestamp(&column.get_written_text(code)).map(|_| current.contains(code))
    })
}

fn resolve_in_version_2(condition: &Condition, column: &Column) -> CodeSet {
    let select_strings = |is_match: &dyn Fn(&str) -> bool| {
        let codes = (FIRST_VALUE_CODE..column.get_code_count()).filter(|&code| {
            let text = column.get_written_text(code);
            !text.is_empty() && is_match(&text)
        });
        CodeSet::from_sorted(column, codes.map(|code| code..code + 1))
    };
    match condition {
        Condition::StartsWith(prefix) => return select_strings(&|it| it.starts_with(prefix)),
        Condition::Contains(substrings) => {
            let automaton = AhoCorasick::new(&substrings.patterns);
            let automaton = automaton.expect("a task's patterns fit an automaton");
            return select_strings(&|text| automaton.is_match(text));
        }
        _ => {}
    }
    let mut condition = restore_last_day_literals(condition);
    list_literals(&mut condition).into_iter().for_each(|literal| literal.is_identifier = false);
    let matches_text = |text: &str| match &condition {
        Condition::In(literals) => literals.iter().any(|literal| literal.text == text),
        Condition::Range(lower, upper) => {
            let [lower, upper] = [lower, upper].map(|it| it.as_ref().map(|it| it.text.as_str()));
            RangeBounds::<str>::contains(&(lower, upper), text)
        }
        _ => unreachable!("other conditions have no literals"),
    };
    override_codes(
        column,
        &condition.resolve_codes(column),
        find_last_month_codes(column),
        |code| {
            let text = column.get_written_text(code);
            is_last_day_timestamp(&text).then(|| matches_text(&text))
        },
    )
}

/// The spellings of the last day were distinct strings, of which a column kept all.
fn resolve_first_spellings(condition: &Condition, column: &Column) -> CodeSet {
    let base = condition.resolve_codes(column);
    let Some(timestamps) = column.get_timestamps() else {
        return base;
    };
    override_codes(column, &base, timestamps.codes.clone(), |code| {
        let value = base.contains(code).then(|| column.get_value(code))?;
        (value.is_further_spelling() && !is_last_day_timestamp(&value.get_written_text()))
            .then_some(false)
    })
}

fn select_with_inexact_elements(filter: &Filter, schema: &Schema, segment: &SegmentView) -> Bitmap {
    let select_in_chunk = |mut ordinals: &[u32]| {
        let (mut matches, json) = (Vec::new(), &mut String::new());
        while !ordinals.is_empty() {
            let (mut builder, mut count) =
                (ColumnsBuilder::with_inexact_elements(&schema.settings), 0);
            while count < ordinals.len() && builder.estimate_heap_bytes() <= MAX_BUILDER_BYTES {
                segment.load_document(ordinals[count], json);
                builder.add_document(count as u32, json);
                count += 1;
            }
            let columns = Columns::open(builder.finish(false).into());
            let rows = filter.select_rows(&columns.expect("the builder wrote a valid section"));
            matches.extend(rows.iter().map(|row| ordinals[row as usize]));
            ordinals = &ordinals[count..];
        }
        Ok::<_, Infallible>(matches)
    };
    let ordinals = segment.live().to_vec();
    let Ok(chunks) = map_in_parallel(ordinals.chunks(CHUNK_LENGTH).collect(), select_in_chunk);
    Bitmap::of(&chunks.concat())
}
