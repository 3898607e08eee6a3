# A leading wildcard reads data keys that it does not select (open)

**Found by.** An independent model tester of search answers.

**How it showed.** `attributesToSearchOn: ["*_en"]` took 50-179 ms instead of under 1 ms when 4,500 documents
had the words under `specs.EF000007`. With 6,000, a complete answer said `degraded`.

**Cause.** It is a cost of [finding text under such keys](bug-unselected-sibling-match.md). The index does not
name them, so each candidate is read. That fix stays, because its bug lost hits silently.

**Open.** No fix has been tried. `a_leading_wildcard_ignores_the_data_keys_that_it_does_not_select` is
expected to fail.
