# A change below `price.eu` hid the numbers below `price.us`

**Found by.** A model developer who read the scalar overlay.

**How it showed.** A document has the top-level keys `price.eu` and `price.us`, each with an object.
After a number in one changed, no search found the numbers in the other.

**Cause.** Both shared the field `price.*`, and a patch of one key replaces all terms of its field.

**Fix.** From analyzer 3, each top-level key has its own field.

**Test.** `nested_numbers::a_change_below_a_dotted_key_keeps_the_numbers_of_its_siblings`.

**Cost.** An index of analyzer 2 keeps the bug until its documents are loaded into a new one.
