# An invalid price row stopped the follower

**Found by.** An independent model tester of the connectors.

**How it showed.** After a row with a NULL price, no later change reached a price index.

**Cause.** `invalid_price_row` was not among the errors of a single row.

**Fix.** It is. The row is reported and has no document.

**Test.** `postgresql-cases.test.js`: "a row that a price index refuses blocks no other".

**Cost.** None.
