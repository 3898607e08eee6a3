# A match depended on an attribute that was not searched

**Found by.** An independent model tester of the search fixes.

**How it showed.** `attributesToSearchOn: ["*10001"]` missed `4711` in `{"stock":{"10001":"4711"}}`, but
found it once `"10002":4711` was added.

**Cause.** The sibling made the document a candidate, and the check of the stored document accepted any
value with those digits, also one of the text section.

**Fix.** The check accepts only scalar terms.

**Test.** `nested_numbers::a_match_under_a_data_key_does_not_depend_on_an_unselected_sibling`.

**Cost.** None.

**The missing text.** As in 0.2.0, a leading `*` still selected no text under a key that looks like data,
because the text section does not store the key. Searching all such keys would make `*sku` match unrelated
attributes. Their postings now give candidates, and the selected values of each stored candidate are
analyzed again and compared with the word, phrase or part number.

A table of all such keys in memory was rejected on paper: an object keyed by part number has millions.

**Tests.** The three tests `nested_numbers::*leading_wildcard*`. One compares whole answers with those of an
index whose keys do not look like data.

**Cost.** A search with a leading `*` reads the documents that have one of its words under such keys, even if
the pattern selects none of them. As [for numbers](nested-search-attribute.md), a word that over 5,000
live documents have there is left out of those keys, and the answer says `degraded`. With 3,000 candidates, a
search took 20 ms instead of 1 in a development build.
