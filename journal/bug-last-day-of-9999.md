# The date 9999-12-31 was no timestamp

**Found by.** An independent model tester of the JSON API.

**How it showed.** `9999-12-31T23:59:59Z` got 400 in task filters and as a key's `expiresAt`. Two
documents with timestamps of that day sorted in the wrong order.

**Cause.** The range of `jiff::Timestamp` ends on 9999-12-30 at 22:00 UTC.

**Fix.** The HTTP layer computes with a civil time and its offset.

**Test.** `timestamp::tests::keeps_the_last_day_of_the_year_9999`.

**Cost.** None. A node of 0.2.0 shows such an expiry as the end of that range.

**Open.** In documents, such timestamps still compare with each other as text. Columns store the
normalized form, so the same change there would make a filter miss the values that 0.2.0 has stored,
which is worse. It needs a migration of the columns, which was not attempted. Test:
`timestamp_of_the_last_day_of_9999_is_normalized`, expected to fail.
