# A dotted or long part number in another attribute matches no other spelling (open)

**Found by.** An independent model tester of search answers.

**How it showed.** In `model`, `15.8238-9936.6` matched only as it is written, although the manual says "in
any attribute".

**Cause.** Outside of attributes that are configured or named as part numbers, a value gets a key only if it
has no decimal, and at most 8 tokens, or 16 with at most one space. That keeps sizes and titles from becoming
part numbers.

**Open.** No fix has been tried. The limits were briefly added to the manual, and removed again because they
weakened its statement. `a_dotted_number_matches_any_spelling_in_any_attribute` is expected to fail.
