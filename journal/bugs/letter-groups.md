# A part number of letter groups was not found

**Found by.** An independent model tester of search answers.

**How it showed.** `LR AB` did not find `LR AB`, nor `WPT KIT` the number `WPTKIT`.

**Cause.** Groups with spaces became one key only if one of them was a number.

**Fix.** With `partNumberAttributes`, the whole query always has a key, and a run of short words has
a whole key.

**Test.** `part_numbers::groups_of_letters_match_with_spaces`.

**Cost.** A few more dictionary lookups for each query. Not measured.
