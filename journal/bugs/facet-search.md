# A facet search edited numbers, and hid a shortened query

**Found by.** An independent model tester of search answers.

**How it showed.** `205/55` also returned `205/65 R16`. A `q` of over 64 words lost its end without
`degraded`.

**Cause.** Numbers were exempt only under `disableOnNumbers`, and the response did not write the
flag.

**Fix.** A `facetQuery` with a digit gets no edits, and the response ends like that of a search.

**Test.** `facet_cases::a_facet_search_never_edits_numbers` and
`a_facet_search_reports_a_shortened_query`.

**Cost.** None.
