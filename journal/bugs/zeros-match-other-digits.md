# A part number with zeros returned other parts

**Found by.** An independent model tester of plain catalog use.

**How it showed.** `45022-S5A-J00` returned `-J50` and `-JA1`, and `15400-PLM-A02` returned `-A20`. If the
requested part was absent, the other part was the first hit.

**Cause.** A key lacks the leading zeros of each run of digits, and the query's key was also a prefix.

**Fix.** Analyzer 3 indexes a literal key beside each key that lacks zeros. If the query has a run of only
zeros, or its last digits begin with one, its literal form is the prefix. In the second case the value may
have up to three more zeros there, or any number of them if a letter follows the run.

**Failed attempt.** Literal prefixes alone lost `AB1234X` for `AB 01234`, which an existing test showed.
Dropping the prefix altogether was rejected: results would vanish at each zero that is typed.

**Test.** `part_numbers::zeros_match_no_other_digit`, `each_prefix_with_zeros_matches_and_is_highlighted`,
and the ranking model.

**Cost.** One more term for each key with such zeros, and up to 60 prefix lookups for each reading of such
a query; neither was measured. An unfinished `0986` no longer finds a value that is stored as `986494524`.

**Open.** An index of analyzer 2 has no literal keys: `zeros_match_no_other_digit_in_an_upgraded_index`.
Complete numbers that differ only by a whole run of zeros, `-J00` and `-J`, still share a key:
`a_run_of_zeros_distinguishes_complete_numbers`. That needs another canonical form, which was not tried.
