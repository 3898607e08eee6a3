# Under default settings, many values of `sku` were no part numbers

**Found by.** Two independent model testers of search answers.

**How it showed.** `13.0460-7184.2` matched in no other spelling. `TRICO-18220` returned the part
`18220` first, and `05820` returned `05820-B` before `05820`.

**Cause.** A value had a key only if it had no decimal, no word of five letters, and five characters
without its zeros, whatever the name of its attribute.

**Fix.** Analyzer 3 gives a key to every value of up to eight tokens, with a digit and five
characters, in an attribute that is named like a part number. Queries look that key up in those
attributes only, so `1.2` still does not match `12` elsewhere. An index keeps its analyzer, so one
from an earlier release gets only the query side. Finding the spellings at query time was
considered, and needs a walk of the dictionary for each way to place the dots.

**Test.** `part_numbers::dotted_numbers_match_any_spelling_under_default_settings` and
`long_words_and_zeros_belong_to_a_number_under_default_settings`.

**Cost.** One more term for each such value. Not measured.

**Second round.** Another independent model tester found two regressions. `Bosch 0986494524`
returned only a part that cites it, and the size `5/16-18` ranked the SKU `51618` first. A long word
beside a space now makes a value no code, and a fraction, or a decimal among under five digits,
makes a query a size. `4249.17` was still missed, because it is indexed as a price: queries now also
look up that spelling. See `brands_and_sizes_are_no_part_numbers_under_default_settings`.
