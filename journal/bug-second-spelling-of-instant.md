# A date filter misses one of two spellings of an instant (open)

**Found by.** An independent model tester of search answers.

**How it showed.** A document with `2026-12-31T23:00:00Z` and `2027-01-01T00:00:00+01:00` fails `>=
'2027-01-01'`, and matches its negation. 0.2.0 does the same.

**Cause.** From reading the code: the column dictionary treats equal instants as spellings of one value, and a
document keeps one of them. A plain date compares with the written date.

**Open.** No fix has been tried. Keeping both must not count the document twice in a facet, or change a logged
deletion. `a_date_filter_reads_each_spelling_of_one_instant` is expected to fail.
