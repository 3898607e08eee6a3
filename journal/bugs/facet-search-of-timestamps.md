# A facet search compared timestamps in UTC

**Found by.** An independent model tester of index answers.

**How it showed.** The `facetQuery` `2026-06-01` returned `2026-05-31T23:00:00-05:00`, and a complete
timestamp did not find itself.

**Cause.** The search read the normalized text of each value.

**Fix.** It reads the written text, as `STARTS WITH` does.

**Test.** `a_facet_search_matches_a_timestamp_as_it_is_written`.

**Cost.** One allocation for each distinct timestamp.
