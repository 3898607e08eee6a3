# A part disappeared while its year or a longer model was typed

**Found by** the author of the [rule of one element](vehicle-query-without-an-element.md).

**How it showed.** `honda civic 201` had no hit on the way to `2015`, and `2015 ford transit c` only had parts of the Transit, on the way to the Transit Connect.

**Cause.** The unfinished year was a required number of the text. The complete shorter model became the condition.

**Fix.** `elements/completions.rs` lists what the end of a query may still become, and each is tested in the round of its reading. A longer value joins the condition.
A start of a year directly after the vehicle is ignored.

**Rejected.** A condition on the decade. `honda civic 1` may be the start of `1.8`, and would show only parts from before 2000.

**What remains.** `2015 ford transit` is a complete vehicle, and shows no part of another.

**Tests.** `the_part_stays_while_a_year_is_unfinished`, `the_part_stays_while_its_model_starts_with_another_of_its_make`, `the_part_never_disappears_while_a_year_follows_its_model`
and `only_the_end_of_a_query_may_become_another_vehicle`.

**Cost.** One more probe for a query with words after its last value, and no further round. It was not timed.

## Regressions and gaps

An independent model tester of the fix found these.

- `wiper blade honda civic 20` returned the 26 inch blade first, also under `matchingStrategy: all`. The number now stays text under that strategy, or if any title has it.
  In such a catalog a part can again disappear at `20` on the way to `2015`, which is better than a wrong size. That takes one more round, only for a start of a year.
  The test is `a_size_after_the_vehicle_is_no_unfinished_year`. A size that no title has is still ignored under the other strategies.
- `2022 ford f150 light `, with its space, returned parts of the F-150 Lightning. Only an unfinished word now has completions. The test is `a_finished_word_starts_no_longer_model`.
- `2015 ford transit 25` lacked the Transit-250, as in release 0.4.0. A hyphen may now precede the rest. The test is `the_part_stays_while_a_longer_model_with_a_hyphen_is_typed`.
- Still open: if the array is not searchable, `2015 ford transit c` requires `c` in the text. Dropping the word was rejected, because `f150 light` would then return every part of the F-150.

The two open cases have tests that are expected to fail.
