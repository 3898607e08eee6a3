//! Copies selected attributes of a stored document without parsing their values.

use lockstep_index::{is_path_within, iterate_members};

use super::paths::{PathId, PathTable};
use crate::ExcludedAttributes;
use crate::json::write_separator;

/// The charge for reading a document covers the comparison of its paths with this many names.
const INCLUDED_NAME_COUNT: usize = 256;
const COMPARED_NAME_UNITS: u64 = 4;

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

    fn is_complete(self) -> bool {
        self.names.is_none() && self.excluded.is_none()
    }

    /// Whether a container at a covered `path` must be traversed to omit excluded attributes.
    pub(super) fn may_exclude_nested(self, path: &str) -> bool {
        self.excluded.is_some_and(|excluded| excluded.may_contain_nested(path))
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
    /// What the projection needs to know about one path.
    type Rule;

    fn create_rule(&self, path: &str) -> (Coverage, Self::Rule);

    /// Whether the fully selected value `json` is copied, without a visit of its scalars.
    fn is_unchanged(rule: &Self::Rule, json: &str) -> bool;

    /// May write the fully selected array or object `json` at once, and returns whether it did.
    #[inline]
    fn write_container(&mut self, _: (&str, &Self::Rule), _json: &str, _: &mut Vec<u8>) -> bool {
        false
    }

    /// Writes a scalar. `array_indexes` locate `json` in each of its enclosing arrays.
    fn write_scalar(
        &mut self,
        attribute: (&str, &Self::Rule),
        array_indexes: &[usize],
        json: &str,
        output: &mut Vec<u8>,
    );
}

/// Selects the attributes that both sets contain.
impl Projection for [AttributeSet<'_>; 2] {
    /// Whether attributes nested in the path may be excluded.
    type Rule = bool;

    fn create_rule(&self, path: &str) -> (Coverage, bool) {
        let coverage = self[0].get_coverage(path).min(self[1].get_coverage(path));
        (coverage, self.iter().any(|set| set.may_exclude_nested(path)))
    }

    #[inline]
    fn is_unchanged(may_exclude_nested: &bool, _: &str) -> bool {
        !may_exclude_nested
    }

    fn write_scalar(&mut self, _: (&str, &bool), _: &[usize], json: &str, output: &mut Vec<u8>) {
        output.extend_from_slice(json.as_bytes());
    }
}

/// Writes the attributes that two sets both contain.
pub(crate) struct AttributeWriter<'a>(Projector<[AttributeSet<'a>; 2]>);

impl<'a> AttributeWriter<'a> {
    pub fn new(sets: [AttributeSet<'a>; 2]) -> Self {
        Self(Projector::new(sets))
    }

    /// Returns the work of comparing new paths with the names in the sets since the last call.
    pub fn take_comparison_units(&mut self) -> u64 {
        let name_count: usize =
            self.0.projection.iter().filter_map(|set| set.names).map(<[_]>::len).sum();
        let path_units =
            name_count.saturating_sub(INCLUDED_NAME_COUNT) as u64 * COMPARED_NAME_UNITS;
        std::mem::take(&mut self.0.created_rule_count) * path_units
    }

    #[inline]
    pub fn write_document(&mut self, document: &str, output: &mut Vec<u8>) {
        if self.0.projection.iter().all(|set| set.is_complete()) {
            output.extend_from_slice(document.as_bytes());
        } else {
            self.0.write_document(document, output);
        }
    }
}

/// Applies a projection to documents.
pub(super) struct Projector<P: Projection> {
    pub projection: P,
    paths: PathTable<(Coverage, P::Rule)>,
    array_indexes: Vec<usize>,
    created_rule_count: u64,
}

impl<P: Projection> Projector<P> {
    pub fn new(projection: P) -> Self {
        Self {
            projection,
            paths: PathTable::default(),
            array_indexes: Vec::new(),
            created_rule_count: 0,
        }
    }

    pub fn write_document(&mut self, document: &str, output: &mut Vec<u8>) {
        self.write_object(None, document, output);
    }

    /// Returns whether any member was written.
    fn write_object(&mut self, parent: Option<PathId>, json: &str, output: &mut Vec<u8>) -> bool {
        output.push(b'{');
        let (content_start, mut previous) = (output.len(), None);
        for member in iterate_members(json) {
            let create_rule = |path: &str| {
                self.created_rule_count += 1;
                self.projection.create_rule(path)
            };
            let Some((path, value)) = self.paths.find_path((parent, previous), member, create_rule)
            else {
                break;
            };
            let (coverage, rule) = self.paths.get_rule(path);
            if *coverage != Coverage::None {
                let member_start = output.len();
                output.extend((member_start > content_start).then_some(b','));
                if *coverage == Coverage::Full && P::is_unchanged(rule, value) {
                    output.extend_from_slice(member.as_bytes());
                } else {
                    output.extend_from_slice(&member.as_bytes()[..member.len() - value.len()]);
                    if !self.write_value(path, value, output) {
                        output.truncate(member_start);
                    }
                }
            }
            previous = self.paths.release_path(path);
        }
        let has_members = output.len() > content_start;
        output.push(b'}');
        has_members
    }

    /// Returns `false` if the caller must discard the output because nothing in `json` is selected.
    #[inline]
    fn write_value(&mut self, path: PathId, json: &str, output: &mut Vec<u8>) -> bool {
        let (coverage, rule) = self.paths.get_rule(path);
        let is_full = *coverage == Coverage::Full;
        match json.as_bytes()[0] {
            b'{' | b'['
                if is_full
                    && self.projection.write_container(
                        (self.paths.get_dotted_path(path), rule),
                        json,
                        output,
                    ) => {}
            b'{' => return self.write_object(Some(path), json, output) || is_full,
            b'[' => self.write_array(path, json, output),
            _ if is_full => {
                let attribute = (self.paths.get_dotted_path(path), rule);
                self.projection.write_scalar(attribute, &self.array_indexes, json, output)
            }
            _ => return false,
        }
        true
    }

    fn write_array(&mut self, path: PathId, json: &str, output: &mut Vec<u8>) {
        output.push(b'[');
        for (index, element) in iterate_members(json).enumerate() {
            let element_start = output.len();
            write_separator(output);
            self.array_indexes.push(index);
            if !self.write_value(path, element, output) {
                output.truncate(element_start);
            }
            self.array_indexes.pop();
        }
        output.push(b']');
    }
}
