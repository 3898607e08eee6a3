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
