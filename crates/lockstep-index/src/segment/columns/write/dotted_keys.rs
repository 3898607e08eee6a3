//! Dotted keys beside an array, as in `"fits.count": 2, "fits": [...]`.
//!
//! The columns of the enclosing table mix their values with those of the array, so they are stored
//! as one element of a separate column.

use std::collections::BTreeMap;

use foldhash::HashSet;

use super::scope::{Part, Scope, is_array_or_empty};
use crate::iterate_parent_paths;

/// For each path that the table row `scopes` has both as an object and as or in an array, returns
/// the members of the object.
pub(super) fn collect_objects_beside_arrays<'a>(
    scopes: &[Scope<'a>],
) -> BTreeMap<&'a str, Vec<Scope<'a>>> {
    let (mut array_paths, mut objects) = (HashSet::default(), BTreeMap::<_, Vec<_>>::new());
    let iterate_parts =
        || scopes.iter().flat_map(|scope| scope.iterate_parts().map(move |part| (scope, part)));
    for (scope, part) in iterate_parts() {
        let (positions, array_path_length) = match part {
            Part::Values(positions) => (positions, usize::MAX),
            Part::Element(element, _) => (element.fields, element.path.len()),
        };
        for field in scope.iterate_fields(positions) {
            let parents = iterate_parent_paths(field.path).rev();
            array_paths.extend(parents.take_while(|path| path.len() >= array_path_length));
            array_paths.extend(is_array_or_empty(&field).then_some(field.path));
        }
    }
    if array_paths.is_empty() {
        return objects;
    }
    for (scope, part) in iterate_parts() {
        let mut add_member = |path: &'a str, member: Scope<'a>| {
            for parent in iterate_parent_paths(path) {
                if parent.len() >= scope.prefix_length && array_paths.contains(parent) {
                    let mut member = member.clone();
                    member.prefix_length = parent.len() + 1;
                    objects.entry(parent).or_default().push(member);
                }
            }
        };
        match part {
            Part::Values(positions) => {
                for (position, field) in positions.clone().zip(scope.iterate_fields(positions)) {
                    add_member(field.path, scope.detach_value(position));
                }
            }
            Part::Element(element, inner) => add_member(element.path, inner.detach_element()),
        }
    }
    objects
}
