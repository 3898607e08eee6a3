# An identifier in a filter matched a JSON number

**Found by.** An independent model tester of index answers.

**How it showed.** `sku = "12E3"` matched the number 12000, and `sku = "1 457 429 192"` the number 1457429192.
The manual calls both text.

**Cause.** Every literal that parsed as a number matched the JSON numbers of that value.

**Fix.** From cluster version 3, digits in groups and a quoted exponent without a sign equal no JSON number.

**Test.** `a_quoted_identifier_equals_no_json_number`, and `version_2_filters`.

**Cost.** None.

**Regression.** The first fix took any `e` for an exponent, so `price = "12.50 EUR"` missed 12.5. An independent
model tester of the fix found that. Only a literal in exponent notation now counts.
