//! The keys by which the elements of a stored document are found in their column.

use super::scope::{Part, Scope};
use crate::{Flattener, Settings};

/// Calls `visit` with the JSON and the key of each element of the arrays in the canonical `document`.
pub(crate) fn visit_element_keys(
    (flattener, settings): (&mut Flattener, &Settings),
    document: &str,
    mut visit: impl FnMut(&str, &str),
) {
    for part in Scope::from_document(flattener.flatten(document)).iterate_parts() {
        if let Part::Element(element, scope) = part {
            visit(element.json, &scope.compute_key(settings, true));
        }
    }
}
