# A part disappeared at the first two characters of its number

**Found by** an independent model tester of catalog searches. Release 0.3.0 kept the part.

**How it showed.** `Bosch` and `Bosch 098` had hits, and `Bosch 0` and `Bosch 09` had none.

**Cause.** A part number matches from three characters, and a hit needs every number of the query.

**Fix.** If fewer than 20 documents have all words, one or two last characters also match the start of a part number, in the documents that have the other words.
That is the threshold at which a word may already be missing.

**Rejected.**

- Making the number optional. `socket 13` would show every other size.
- Matching without the threshold. A tenth of all part numbers start with any digit, so `hose 12` would gain unrelated hits, and read them all.

**Tests.** `one_or_two_characters_after_other_words_start_a_part_number`, `brand_typing`, and the ranking model.

## Regression: a size matched the start of another part's number

An independent model tester of the fix found that `2015 civic bulb H7` returned an H4 bulb numbered `H7200`, and `battery 12` a 6 V battery. Any other word counted as the brand.
A word in the document's title or category names the kind of part, so such a document now gets no match of one or two characters.
The test is `a_size_after_a_word_of_the_title_or_category_starts_no_part_number`, and the ranking model has the rule.

Skipping the match whenever a document has all words was rejected: it leaves the wrong bulb in a catalog without an H7, and a stock level of 0 would hide `Bosch 0`.

**Still open,** each with a test that is expected to fail. The index does not know which attribute is a brand. So `Bosch 09` has no hit if the title also has `Bosch`, as in release 0.4.0,
and `bulb H7` still returns `H7200` if only its description has `bulb`.
