# A part disappeared while its year or a longer model was typed

**Found by** the author of the [rule of one element](vehicle-query-without-an-element.md).

**How it showed.** `honda civic 201` had no hit on the way to `2015`, and `2015 ford transit c` only had parts of the Transit, on the way to the Transit Connect.

**Cause.** The unfinished year was a required number of the text. The complete shorter model became the condition.

**Fix.** `elements/completions.rs` lists what the end of a query may still become, and each is tested in the round of its reading. A longer value joins the condition.
A start of a year directly after the vehicle is ignored.

**Rejected.** A condition on the decade. `honda civic 1` may be the start of `1.8`, and would show only parts from before 2000.

**What remains.** `2015 ford transit` is a complete vehicle, and shows no part of another. `wiper honda civic 20` shows every size until a unit or a space follows.

**Tests.** `the_part_stays_while_a_year_is_unfinished`, `the_part_stays_while_its_model_starts_with_another_of_its_make`, `the_part_never_disappears_while_a_year_follows_its_model`
and `only_the_end_of_a_query_may_become_another_vehicle`.

**Cost.** One more probe for a query with words after its last value, and no further round. It was not timed.
