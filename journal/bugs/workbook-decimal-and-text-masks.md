# Formats were dropped from ids, or divided a price

**Found** by an independent model tester of supplier files. The ids `13.0460`, `123.456.789` and
`SKU-A3` lost their formats. The price 1049 under `0\.000` became 1.049.

**Cause.** Only integer cells had masks, groups of three never made one, and several zeros always
did.

**Fix.** Decimals keep their zeros outside number columns, text gets its affixes, and a primary key
keeps the groups of `###\.###`. `0\.000` is ambiguous, and takes its type from `--map`.

**Test.** `decimals_groups_and_text_keep_their_format_in_an_id`,
`a_mask_that_groups_thousands_keeps_the_value_of_a_number`.

**Cost.** Ids that release 0.2 imported from such cells change.
