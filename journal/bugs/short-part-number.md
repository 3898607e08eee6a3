# `NGK 4629` had no hits

**Found by.** An independent model tester of search answers.

**How it showed.** With `sku` in `partNumberAttributes`, a number of under five characters matched
nothing after a word of up to three letters.

**Cause.** The word could be a group of a longer number, so the short number got no key. Numbers are
required, and a part number has no numeric words.

**Fix.** The number gets its whole key, and the match counts only in documents that have the
neighboring term too. `XK 4629` still does not find `4629`.

**Test.** `part_numbers::a_short_number_matches_beside_a_short_word_of_its_document`, and the text
model.

**Cost.** The documents of the key are listed before the search. Not measured.
