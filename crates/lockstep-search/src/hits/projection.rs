//! Copies selected attributes of a stored document without parsing their values.

use lockstep_index::{RawField, is_path_within, iterate_members};

use crate::ExcludedAttributes;
use crate::json::write_separator;

/// How much of the value at a path is selected.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Coverage {
    None,
    /// Only attributes nested in it.
    Partial,
    /// The value itself, except for excluded attributes nested in it.
    Full,
}

/// A set of dotted attribute names, or all attributes.
#[derive(Clone, Copy)]
pub(crate) struct AttributeSet<'a> {
    names: Option<&'a [String]>,
    excluded: Option<&'a ExcludedAttributes>,
}

impl<'a> AttributeSet<'a> {
    pub const ALL: Self = Self { names: None, excluded: None };

    /// `None` and a list that contains `*` select all attributes.
    pub fn new(names: Option<&'a [String]>) -> Self {
        Self { names: names.filter(|names| !names.iter().any(|name| name == "*")), excluded: None }
    }

    pub fn exclude(self, excluded: &'a ExcludedAttributes) -> Self {
        Self { excluded: Some(excluded).filter(|excluded| !excluded.is_empty()), ..self }
    }

    /// Whether the value `json` at a covered `path` must be traversed to omit excluded attributes.
    #[inline]
    pub(super) fn may_exclude_nested(self, path: &str, json: &str) -> bool {
        self.excluded.is_some_and(|excluded| {
            json.starts_with(['{', '[']) && excluded.may_contain_nested(path)
        })
    }

    #[inline]
    pub(super) fn get_coverage(self, path: &str) -> Coverage {
        let coverage = self.get_name_coverage(path);
        match self.excluded {
            Some(excluded) if excluded.contains(path) => {
                let has_inclusion = excluded.may_include_nested(path);
                coverage.min(if has_inclusion { Coverage::Partial } else { Coverage::None })
            }
            _ => coverage,
        }
    }

    #[inline]
    fn get_name_coverage(self, path: &str) -> Coverage {
        let Some(names) = self.names else { return Coverage::Full };
        let mut coverage = Coverage::None;
        for name in names.iter().filter(|name| name.bytes().next() == path.bytes().next()) {
            if is_path_within(path, name) {
                return Coverage::Full;
            } else if is_path_within(name, path) {
                coverage = Coverage::Partial;
            }
        }
        coverage
    }
}

/// Decides which values of a document are written, and how.
pub(super) trait Projection {
    fn get_coverage(&self, path: &str) -> Coverage;

    /// Whether the fully selected value `json` is copied, without a visit of its scalars.
    fn is_unchanged(&self, path: &str, json: &str) -> bool;

    /// Writes a scalar. `array_indexes` locate `json` in each of its enclosing arrays.
    fn write_selected(
        &mut self,
        path: &str,
        array_indexes: &[usize],
        json: &str,
        output: &mut Vec<u8>,
    );
}

/// Selects the attributes that both sets contain.
impl Projection for [AttributeSet<'_>; 2] {
    #[inline]
    fn is_unchanged(&self, path: &str, json: &str) -> bool {
        !self.iter().any(|set| set.may_exclude_nested(path, json))
    }

    #[inline]
    fn get_coverage(&self, path: &str) -> Coverage {
        self[0].get_coverage(path).min(self[1].get_coverage(path))
    }

    #[inline]
    fn write_selected(&mut self, _: &str, _: &[usize], json: &str, output: &mut Vec<u8>) {
        output.extend_from_slice(json.as_bytes());
    }
}

/// Writes the attributes of `document` that both `sets` contain.
pub(crate) fn write_attributes(
    document: &str,
    mut sets: [AttributeSet<'_>; 2],
    output: &mut Vec<u8>,
) {
    if sets.iter().all(|set| set.names.is_none() && set.excluded.is_none()) {
        output.extend_from_slice(document.as_bytes());
    } else {
        write_projection(document, &mut sets, output);
    }
}

pub(super) fn write_projection(
    document: &str,
    projection: &mut impl Projection,
    output: &mut Vec<u8>,
) {
    Traversal { projection, array_indexes: Vec::new(), output }.write_object(None, document);
}

struct Traversal<'a, P> {
    projection: &'a mut P,
    array_indexes: Vec<usize>,
    output: &'a mut Vec<u8>,
}

impl<P: Projection> Traversal<'_, P> {
    /// Returns whether any member was written.
    fn write_object(&mut self, parent_path: Option<&str>, json: &str) -> bool {
        self.output.push(b'{');
        let content_start = self.output.len();
        for member in iterate_members(json) {
            let Some(field) = RawField::from_member(member) else { break };
            let path = match parent_path {
                Some(parent_path) => format!("{parent_path}.{}", field.name()).into(),
                None => field.name(),
            };
            let coverage = self.projection.get_coverage(&path);
            if coverage == Coverage::None {
                continue;
            }
            let member_start = self.output.len();
            write_separator(self.output);
            if coverage == Coverage::Full && self.projection.is_unchanged(&path, field.value) {
                self.output.extend_from_slice(member.as_bytes());
                continue;
            }
            self.output.extend_from_slice(&member.as_bytes()[..member.len() - field.value.len()]);
            if !self.write_value(&path, coverage, field.value) {
                self.output.truncate(member_start);
            }
        }
        let has_members = self.output.len() > content_start;
        self.output.push(b'}');
        has_members
    }

    /// Returns `false` if the caller must discard the output because nothing in `json` is selected.
    #[inline]
    fn write_value(&mut self, path: &str, coverage: Coverage, json: &str) -> bool {
        let is_full = coverage == Coverage::Full;
        match json.as_bytes()[0] {
            b'{' => return self.write_object(Some(path), json) || is_full,
            b'[' => self.write_array(path, coverage, json),
            _ if is_full => {
                self.projection.write_selected(path, &self.array_indexes, json, self.output)
            }
            _ => return false,
        }
        true
    }

    fn write_array(&mut self, path: &str, coverage: Coverage, json: &str) {
        self.output.push(b'[');
        for (index, element) in iterate_members(json).enumerate() {
            let element_start = self.output.len();
            write_separator(self.output);
            self.array_indexes.push(index);
            if !self.write_value(path, coverage, element) {
                self.output.truncate(element_start);
            }
            self.array_indexes.pop();
        }
        self.output.push(b']');
    }
}
