# Rules for facet counts, estimates, negations and tokens

Each section replaces special cases by one rule, which a test checks on generated input.

## A facet counts with the filter's equality

**Problem.** `"7.00"` counted 1 beside the number `7`, and its filter returned 2. The generated test found the same
fault in facet search, where `"7"` omitted the number, and with `mergeFacets`, where the two are in different indexes.

**Rule.** A count is the total of `attribute = "value"`.

**Options.** Making the filter stricter would change what logged deletions select. Merging all spellings of a number
into one entry would join the identifiers `"007"` and `"7"`, which the filter keeps apart. So a string's count adds
that of the equal JSON number, less the documents that have both.

Finished facets of several indexes cannot be merged under this rule, because the entry `7` already includes `"7"`.
`mergeFacets` now selects once from the raw counts of all indexes, which removed `Facets::merge`.

## An estimate is an upper bound

**Problem.** With a distinct array, `estimatedTotalHits` was 1 where paging returned 2. The remaining matches were
admitted in insertion order, and another order can admit more. A single search had the fault too.

**Rule.** The estimate counts the smallest values of the matches. No two hits share one, so it is never too low, and
with one value per document it is exact. A federation subtracts only removed hits that have one value.

## An excluded title orders no hits

A segment has one length class per document, which is that of its first title. A class per attribute would change
the format and the bounds of ranking. Instead all titles count as equally long while a token may exclude a title.

Asking the segments whether an excluded field is a title would be exact, but their fields include those of deleted
documents, so replicas would order hits differently. The test uses the settings and the live top-level attributes.
Its cost: a pattern with a leading `*` may match a key inside `name`, so it always turns this last tie-break off.
