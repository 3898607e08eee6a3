# Under default settings, a value of over 8 tokens was no part number

**Found by.** An independent model tester of search answers.

**How it showed.** `6ES72141AG400XB0` missed the `sku` `6ES7 214-1AG40-0XB0`, and its own spelling also
returned similar parts.

**Cause.** Only a value of up to 8 tokens had a key, and each change between letters and digits starts one.

**Fix.** In analyzer 3, an attribute that is named like a part number takes 48 tokens, the length of a key.
Other attributes take 16 if the value has at most one space, which leaves titles of short words without a key.

**Test.** `part_numbers::a_number_of_over_8_tokens_matches_any_spelling_under_default_settings`.

**Cost.** One more term for each such value.

**In an upgraded index.** Analyzer 2 lacks these keys, like [others](named-part-numbers.md) of analyzer 3,
unless `partNumberAttributes` names the attribute. Deriving all keys at query time would make most searches
with a number wait for a scan of each new segment, and [a reindex](excluded-sibling-numbers.md) needs a
task that no client has sent. But every spelling has the same changes from letters to digits, and the index has
those pairs of tokens. A query that is one code with three such changes intersects them, and derives the keys
of up to 500 candidates from the stored documents. See
`a_number_of_over_8_tokens_matches_any_spelling_in_an_upgraded_index`.

**Open.** That does not find a number with fewer changes, such as `13.0460-7184.2`, one beside a longer word in
the query, or one with over 500 candidates. Looking up every split of a run of digits was rejected on paper:
11 digits take about 300 lookups per segment. `a_dotted_number_matches_any_spelling_in_an_upgraded_index` is
expected to fail.
