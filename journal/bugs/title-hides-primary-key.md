# The error for a title of two lines named another cause

**Found** by importing generated variants of a sample file. The only advice was `--primary-key`.

**Cause.** The second line was a valid row below the first, and the failed inference of the key hid the
errors of all other rows.

**Fix.** That error includes the first invalid row.

**Test.** `a_title_of_two_lines_is_named_as_the_cause`.

**Cost.** None.
