//! Query parsing, ranking, facets and highlighting.
