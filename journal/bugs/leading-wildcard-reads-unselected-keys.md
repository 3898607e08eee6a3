# A leading wildcard reads data keys that it does not select

**Found by.** An independent model tester of search answers.

**How it showed.** `attributesToSearchOn: ["*_en"]` took 50-179 ms instead of under 1 ms when 4,500 documents
had the words under `specs.EF000007`. With 6,000, a complete answer said `degraded`.

**Cause.** It is a cost of [finding text under such keys](unselected-sibling-match.md). The index does not
name them, so each candidate is read. That fix stays, because its bug lost hits silently.

**Fix.** Analyzer 3 adds a term with the reversed end of the path for each value under such a key, unless the
path ends in a digit. A candidate of `*_en` must have a term that starts with `**ne_`.

Two options were rejected on paper. Skipping candidates that already match in a title helps only if every
title has the word. A list of paths per segment would make `degraded` depend on the segment layout.

**Test.** `nested_numbers::a_leading_wildcard_ignores_the_data_keys_that_it_does_not_select`.

**Cost.** One more posting for each such value whose path ends in no digit.

**Open.** An index of analyzer 2 lacks the terms, and deriving them would make a search wait for a scan of each
new segment. `a_leading_wildcard_ignores_unselected_data_keys_in_an_upgraded_index` is expected to fail. A
pattern that ends in a digit or `*` also still reads every candidate.
