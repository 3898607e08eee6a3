# `77712` did not find the nested part number `777.12`

**Found by.** An independent model tester of search answers.

**How it showed.** Under default settings, `77712` found `777.12` in `sku`, but not in `offers.sku`.

**Cause.** Such a value is indexed like a price. Only an attribute with the name of a part number
matches it without its point, and the shared field `offers.*` has no such name.

**Fix.** The [path of each nested number](excluded-sibling-numbers.md) decides.

**Test.** `nested_numbers::a_nested_part_number_with_two_decimals_matches_without_its_point`.

**Cost.** None beyond that of the paths, which an index of analyzer 2 derives from its documents.
