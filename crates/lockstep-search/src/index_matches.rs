//! The documents that one or several queries match in one index.

use croaring::Bitmap;
use lockstep_index::columns::MatchSet;
use lockstep_index::filter::Filter;
use smallvec::SmallVec;

use crate::facets::{FacetRequest, FacetSource};
use crate::query_set::BoundQuery;

/// On a coordinator it has no match sets, and `queries` describe the documents.
pub(crate) struct IndexMatches<'a> {
    /// Not empty.
    pub queries: SmallVec<[BoundQuery<'a>; 1]>,
    pub distinct: Option<&'a str>,
    /// For each segment, the matches of all queries.
    pub matches: Vec<MatchSet<'a>>,
    /// Of several queries, those with element conditions, if a facet can depend on them.
    restricted: Vec<(&'a Filter, Vec<MatchSet<'a>>)>,
    /// The matches of the other queries, if a facet can depend on element conditions.
    unrestricted: Vec<MatchSet<'a>>,
}

impl<'a> IndexMatches<'a> {
    pub fn from_query(
        query: BoundQuery<'a>,
        distinct: Option<&'a str>,
        matches: Vec<MatchSet<'a>>,
    ) -> Self {
        let (restricted, unrestricted) = Default::default();
        Self { queries: [query].into(), distinct, matches, restricted, unrestricted }
    }

    /// Whether the queries differ in the elements that `facet` counts.
    pub fn depends_on_elements(&self, facet: &FacetRequest<'_>) -> bool {
        may_depend_on_elements(facet) && !self.restricted.is_empty()
    }
}

pub(crate) fn may_depend_on_elements(facet: &FacetRequest<'_>) -> bool {
    facet.path.contains('.')
}

/// The matches of one index, as some facets count them.
#[derive(Clone, Copy)]
pub(crate) struct FacetMember<'a, 'm> {
    pub matches: &'m IndexMatches<'a>,
    /// See [`IndexMatches::depends_on_elements`].
    pub depends_on_elements: bool,
}

impl<'a, 'm> FacetMember<'a, 'm> {
    pub fn list_sources(self) -> Vec<FacetSource<'a, 'm>> {
        let IndexMatches { queries, matches, restricted, unrestricted, .. } = self.matches;
        let create_source = |matches, filter| FacetSource {
            index: queries[0].index,
            request: queries[0].request,
            matches,
            filter,
        };
        if !self.depends_on_elements {
            let filter = queries[0].request.filter.as_ref().filter(|_| queries.len() == 1);
            return vec![create_source(&matches[..], filter)];
        }
        let restricted = restricted.iter().map(|(filter, it)| create_source(it, Some(filter)));
        restricted.chain([create_source(unrestricted, None)]).collect()
    }
}

/// Collects the matches of one query after another.
pub(crate) struct MatchCollector<'a> {
    result: IndexMatches<'a>,
    /// Whether several queries search the index.
    is_shared: bool,
    /// Whether a facet can depend on element conditions.
    keeps_elements: bool,
    union: Vec<Bitmap>,
    unrestricted_union: Vec<Bitmap>,
}

fn unite_matches(union: &mut Vec<Bitmap>, matches: &[MatchSet<'_>]) {
    union.resize_with(matches.len(), Bitmap::new);
    union.iter_mut().zip(matches).for_each(|(it, matches)| *it |= matches.get_documents());
}

impl<'a> MatchCollector<'a> {
    pub fn new(distinct: Option<&'a str>, is_shared: bool, keeps_elements: bool) -> Self {
        let (queries, matches, restricted, unrestricted) = Default::default();
        let result = IndexMatches { queries, distinct, matches, restricted, unrestricted };
        let (union, unrestricted_union) = Default::default();
        Self { result, is_shared, keeps_elements, union, unrestricted_union }
    }

    pub fn add_query(&mut self, query: BoundQuery<'a>, matches: Vec<MatchSet<'a>>) {
        self.result.queries.push(query);
        if !self.is_shared {
            self.result.matches = matches;
            return;
        }
        unite_matches(&mut self.union, &matches);
        if self.keeps_elements {
            match query.request.filter.as_ref().filter(|filter| filter.has_element_condition()) {
                Some(filter) => self.result.restricted.push((filter, matches)),
                None => unite_matches(&mut self.unrestricted_union, &matches),
            }
        }
    }

    pub fn finish(self) -> IndexMatches<'a> {
        if !self.is_shared {
            return self.result;
        }
        let segments = self.result.queries[0].index.segments();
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
