# Under default settings, a short part number was missed beside a brand or with dots

**Found by.** An independent model tester of plain catalog use.

**How it showed.** `NGK r00941` missed the `sku` `R 009/41` of the brand NGK. `OC.205.1` missed `OC 205/1`.

**Cause.** Without its zeros the key was too short to match beside a possible group. A decimal among under
five digits made a query a size.

**Fix.** Such a key matches in a document that also has the neighboring word, as with `partNumberAttributes`.
If a dot directly joins letters to the next group, four digits suffice.

**Test.** `part_numbers::a_number_with_zeros_or_dots_matches_under_default_settings`.

**Cost.** One more lookup for such a query.

**Open.** `OC 205.1` has the form of a size, which must not match the number `2051`:
`a_query_with_the_form_of_a_size_matches_a_part_number_under_default_settings`.
