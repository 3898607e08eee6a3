//! The facets of a federation, by index or merged.

use std::collections::BTreeMap;

use lockstep_index::Version;
use lockstep_types::{ApiError, ErrorCode};

use crate::executor::Executor;
use crate::facet_paths::resolve_facet_paths;
use crate::facets::{FacetRequest, Facets};
use crate::index_matches::{FacetMember, IndexMatches};
use crate::json::write_key;
use crate::query_set::QuerySet;
use crate::request::{Federation, Restrictions};
use crate::validation::add_context;

/// The uid and the facets of each index of `facetsByIndex` that a query searches.
pub(super) type FacetsByIndex<'a> = Vec<(&'a str, Vec<FacetRequest<'a>>)>;

pub(super) fn resolve_facets<'a>(
    executor: &mut impl Executor<'a>,
    version: &'a Version,
    queries: &'a QuerySet<'_>,
    federation: &'a Federation,
) -> Result<FacetsByIndex<'a>, ApiError> {
    let mut facets_by_index = Vec::new();
    for (index_uid, patterns) in &federation.facets_by_index {
        let add_context =
            |error| add_context(error, &format!("Inside `.federation.facetsByIndex.{index_uid}`"));
        let index = version.get_index(index_uid).map_err(add_context)?;
        let Some(query) = queries.iterate_queries().find(|it| it.index_uid == index_uid) else {
            resolve_facet_paths(index, patterns, &Restrictions::default(), executor.get_work())
                .map_err(add_context)?;
            continue;
        };
        let paths = executor.resolve_facet_paths(query, patterns).map_err(add_context)?;
        let create_request =
            |path| FacetRequest::new(query.index, path, None, federation.merged_facet_limit);
        facets_by_index.push((query.index_uid, paths.into_iter().map(create_request).collect()));
    }
    Ok(facets_by_index)
}

pub(super) fn write_facets<'a>(
    executor: &mut impl Executor<'a>,
    facets_by_index: &FacetsByIndex<'a>,
    matches: &BTreeMap<&str, IndexMatches<'a>>,
    federation: &Federation,
    output: &mut Vec<u8>,
) -> Result<(), ApiError> {
    let indexes = facets_by_index.iter().map(|(uid, facets)| (&matches[uid], &facets[..]));
    if facets_by_index.is_empty() {
        return Ok(());
    } else if federation.merged_facet_limit.is_some() {
        let facets =
            count_facets(executor, &Vec::from_iter(indexes), federation.distinct.is_some())?;
        facets.write_members("facetDistribution", "facetStats", output);
        return Ok(());
    }
    write_key(output, "facetsByIndex");
    output.push(b'{');
    for index @ (matches, _) in indexes {
        write_key(output, matches.queries[0].index_uid);
        output.push(b'{');
        count_facets(executor, &[index], false)?.write_members("distribution", "stats", output);
        output.push(b'}');
    }
    output.push(b'}');
    Ok(())
}

/// Returns the facets of all `indexes` together. With `shares_groups`, a value of the distinct attribute
/// is one group in all of them.
fn count_facets<'a>(
    executor: &mut impl Executor<'a>,
    indexes: &[(&IndexMatches<'a>, &[FacetRequest<'a>])],
    shares_groups: bool,
) -> Result<Facets<'a>, ApiError> {
    let mut members_by_path = BTreeMap::new();
    for (position, &(matches, facets)) in indexes.iter().enumerate() {
        for &facet in facets {
            let (first, members) = members_by_path.entry(facet.path).or_insert((facet, Vec::new()));
            if first.order != facet.order {
                let message = format!(
                    "Inside `.federation.facetsByIndex`: Inconsistent order for values in facet `{}`. \
                     Remove `federation.mergeFacets`, or use one `faceting.sortFacetValuesBy` in all indexes.",
                    facet.path
                );
                return Err(ApiError::new(ErrorCode::InvalidMultiSearchFacetOrder, message));
            }
            members.push((position, matches.depends_on_elements(&facet)));
        }
    }
    // A counter keeps the groups of its documents, so the facets of the same sources share it.
    let mut facets_by_members = BTreeMap::<_, Vec<_>>::new();
    for (facet, members) in members_by_path.into_values() {
        facets_by_members.entry(members).or_default().push(facet);
    }
    let create_member = |(position, depends_on_elements): (usize, bool)| FacetMember {
        matches: indexes[position].0,
        depends_on_elements,
    };
    let mut result = Facets::default();
    for (members, facets) in facets_by_members {
        let members = Vec::from_iter(members.into_iter().map(create_member));
        result.append_facets(executor.compute_facets(&members, shares_groups, &facets)?);
    }
    Ok(result)
}
