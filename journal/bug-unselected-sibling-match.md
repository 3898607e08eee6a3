# A match depended on an attribute that was not searched

**Found by.** An independent model tester of the search fixes.

**How it showed.** `attributesToSearchOn: ["*10001"]` missed `4711` in `{"stock":{"10001":"4711"}}`, but
found it once `"10002":4711` was added.

**Cause.** The sibling made the document a candidate, and the check of the stored document accepted any
value with those digits, also one of the text section.

**Fix.** The check accepts only scalar terms.

**Test.** `nested_numbers::a_match_under_a_data_key_does_not_depend_on_an_unselected_sibling`.

**Cost.** None.

**Open.** As in the last release, a leading `*` selects no text under a key that looks like data,
because the text section does not store the key. Searching all such keys would make `*sku` match
unrelated attributes. `a_leading_wildcard_selects_the_text_under_a_data_key` is expected to fail.
