# Dotted keys beside `null` satisfied a negative element condition

**Found by** an independent model tester of the fixes to filters and synonyms.

**How it showed.** `{"fits": null, "fits.count": 0}` matched `fits.{make != Ford}`, but not with `[]`.

**Cause.** Only an array or `{}` made the [dotted keys](dotted-key-beside-array.md) a separate element.

**Fix.** `null` does too.

**Tests.** `dotted_keys_beside_null_match_as_beside_an_empty_array`, and `null` in the generator of `element_properties`.

**Cost.** Such keys are stored again.
