# A date filter misses one of two spellings of an instant

**Found by.** An independent model tester of search answers.

**How it showed.** A document with `2026-12-31T23:00:00Z` and `2027-01-01T00:00:00+01:00` fails `>=
'2027-01-01'`, and matches its negation. 0.2.0 does the same.

**Cause.** The column dictionary treats equal instants as spellings of one value, and a
document keeps one of them. A plain date compares with the written date.

**Fix.** In analyzer 3, a further spelling within one row becomes a separate value, with a prefix before its
original text. Filters read it like any timestamp, and the merge of facet counts skips it. Keeping both as
ordinary values would count the document twice.

**Tests.** `last_timestamps::a_date_filter_reads_each_spelling_of_one_instant` and
`further_spellings_of_an_instant_change_only_filters`.

**Cost.** A build normalizes the distinct strings of a multi-valued column twice.

**Open.** The columns of analyzer 2 have lost the spelling. Keeping it only in their new segments would make a
deletion by filter depend on which release built a segment, so replicas would diverge.
`a_date_filter_reads_each_spelling_of_one_instant_in_an_index_of_analyzer_2` is expected to fail.
