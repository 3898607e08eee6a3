//! The matches of the queries of a federated search, by index, and their totals and facets.

use std::collections::BTreeMap;

use croaring::Bitmap;
use lockstep_index::IndexView;
use lockstep_index::columns::MatchSet;
use lockstep_index::filter::Filter;
use lockstep_types::{ApiError, ErrorCode, WorkContext, WorkError};

use crate::distinct::count_distinct;
use crate::facets::{FacetCounter, FacetRequest, FacetSource, Facets};

/// The documents that the queries of one index match.
pub(crate) struct IndexMatches<'a, 'f> {
    index: &'a IndexView,
    distinct: Option<&'a str>,
    facets: &'f [FacetRequest<'a>],
    /// For each segment, the matches of all queries.
    matches: Vec<MatchSet<'a>>,
    /// The queries with element conditions, if a facet depends on them.
    restricted: Vec<(&'a Filter, Vec<MatchSet<'a>>)>,
    /// The matches of the other queries, if a facet can depend on element conditions.
    unrestricted: Vec<MatchSet<'a>>,
    /// The filter of the only query.
    filter: Option<&'a Filter>,
}

/// Collects the matches of one query after another.
pub(crate) struct MatchCollector<'a, 'f> {
    result: IndexMatches<'a, 'f>,
    /// Whether several queries search the index.
    is_shared: bool,
    union: Vec<Bitmap>,
    unrestricted_union: Vec<Bitmap>,
}

fn unite_matches(union: &mut Vec<Bitmap>, matches: &[MatchSet<'_>]) {
    union.resize_with(matches.len(), Bitmap::new);
    union.iter_mut().zip(matches).for_each(|(it, matches)| *it |= matches.get_documents());
}

fn may_depend_on_elements(facet: &FacetRequest<'_>) -> bool {
    facet.path.contains('.')
}

impl<'a, 'f> MatchCollector<'a, 'f> {
    pub fn new(
        index: &'a IndexView,
        distinct: Option<&'a str>,
        facets: &'f [FacetRequest<'a>],
        is_shared: bool,
    ) -> Self {
        let (matches, restricted, unrestricted) = Default::default();
        let result = IndexMatches {
            index,
            distinct,
            facets,
            matches,
            restricted,
            unrestricted,
            filter: None,
        };
        Self { result, is_shared, union: Vec::new(), unrestricted_union: Vec::new() }
    }

    pub fn add_query(&mut self, filter: Option<&'a Filter>, matches: Vec<MatchSet<'a>>) {
        if !self.is_shared {
            (self.result.filter, self.result.matches) = (filter, matches);
            return;
        }
        unite_matches(&mut self.union, &matches);
        if self.result.facets.iter().any(may_depend_on_elements) {
            match filter.filter(|filter| filter.has_element_condition()) {
                Some(filter) => self.result.restricted.push((filter, matches)),
                None => unite_matches(&mut self.unrestricted_union, &matches),
            }
        }
    }

    pub fn finish(self) -> IndexMatches<'a, 'f> {
        if !self.is_shared {
            return self.result;
        }
        let segments = self.result.index.segments();
        let [matches, unrestricted] = [self.union, self.unrestricted_union].map(|union| {
            segments
                .iter()
                .zip(union)
                .map(|(segment, it)| MatchSet::from_documents(segment, it))
                .collect()
        });
        IndexMatches { matches, unrestricted, ..self.result }
    }
}

impl<'a> IndexMatches<'a, '_> {
    /// Returns the number of hits, up to `maxTotalHits`.
    pub fn count_hits(&self, work: &WorkContext) -> Result<usize, WorkError> {
        let (max_count, matches) = (self.index.settings().pagination.max_total_hits, &self.matches);
        match self.distinct {
            Some(path) => count_distinct(self.index, path, matches, max_count, work),
            None => Ok(max_count.min(matches.iter().map(|it| it.count_documents() as usize).sum())),
        }
    }

    fn list_sources(&self, depends_on_elements: bool) -> Vec<FacetSource<'a, '_>> {
        let create_source = |matches, filter| FacetSource { index: self.index, matches, filter };
        if !depends_on_elements {
            return vec![create_source(&self.matches[..], self.filter)];
        }
        let restricted = self.restricted.iter().map(|(filter, it)| create_source(it, Some(filter)));
        restricted.chain([create_source(&self.unrestricted, None)]).collect()
    }
}

/// Returns the facets of all `indexes` together. With `shares_groups`, a value of the distinct attribute
/// is one group in all of them.
pub(crate) fn count_facets<'a>(
    indexes: &[&IndexMatches<'a, '_>],
    shares_groups: bool,
    work: &WorkContext,
) -> Result<Facets<'a>, ApiError> {
    let mut members_by_path = BTreeMap::new();
    for (position, index) in indexes.iter().enumerate() {
        for &facet in index.facets {
            let (first, members) = members_by_path.entry(facet.path).or_insert((facet, Vec::new()));
            if first.order != facet.order {
                let message = format!(
                    "Inside `.federation.facetsByIndex`: Inconsistent order for values in facet `{}`. \
                     Remove `federation.mergeFacets`, or use one `faceting.sortFacetValuesBy` in all indexes.",
                    facet.path
                );
                return Err(ApiError::new(ErrorCode::InvalidMultiSearchFacetOrder, message));
            }
            members
                .push((position, may_depend_on_elements(&facet) && !index.restricted.is_empty()));
        }
    }
    // A counter keeps the groups of its documents, so the facets of the same sources share it.
    let mut facets_by_members = BTreeMap::<_, Vec<_>>::new();
    for (facet, members) in members_by_path.into_values() {
        facets_by_members.entry(members).or_default().push(facet);
    }
    let create_counter = |members: &[(usize, bool)]| {
        let sources = members.iter().flat_map(|&(position, it)| indexes[position].list_sources(it));
        FacetCounter::from_sources(sources.collect(), indexes[members[0].0].distinct, work)
    };
    let mut result = Facets::default();
    for (members, facets) in facets_by_members {
        let counters = members.chunk_by(|_, _| shares_groups).map(create_counter);
        result.append_facets(Facets::compute(&Vec::from_iter(counters), &facets)?);
    }
    Ok(result)
}
