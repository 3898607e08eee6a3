# A dictionary word split other words

**Found by** an independent model tester of plain catalog use.

**How it showed.** With `A/C` in `dictionary`, `civic` missed "HONDA/CIVIC". With `AC`, `bracket` missed "BRACKET".

**Cause.** The tokenizer accepted a match anywhere in the text.

**Fix.** Analyzer 3 ignores a match that begins or ends between two letters or two digits. Scripts without spaces, and
Korean, are exempt. Separator tokens still match anywhere.

**Rejected.** Looking for a shorter entry inside an ignored match. Nested entries would multiply the work for each byte
by up to 250. That text is split as it is without a dictionary.

**Test.** `a_dictionary_word_splits_no_other_word`. The same check fails on the former rule.

**Cost.** A dictionary no longer splits compounds.

**Open.** An index created before 0.3.0 keeps analyzer 2, because a query must be split as the stored documents were.
`a_dictionary_word_splits_no_other_word_in_analyzer_2` is expected to fail.
