# Ditto marks joined two rows

**Found** by an independent model tester of supplier files. Two rows with `"` as their brand became
one, with the price of the second. So did a stray quote and an inch mark around prices such as `
$1.50 `.

**Cause.** Two lines counted as rows only before an inch mark, and a delimiter before a space never
counted.

**Fix.** From cluster version 3, both are refused.

**Tried.** The first rule also refused a cell of only delimiters and line breaks.

**Test.** `ditto_marks_and_padded_amounts_do_not_hide_joined_rows`.

**Cost.** A real cell that reads as complete rows between ditto marks needs JSON. The model in
`csv_round_trips` has this rule too.
