# A rejects file stored 1049 as 1.049

**Found** by an independent model tester of supplier files. Only a row of totals showed the decimal
comma. After its removal from the rejects file, `1.049` got the default point.

**Cause.** An undecided number kept its spelling.

**Fix.** If the rejects file could give it a value, it is written as `1.049 or 1049`, which a number
column refuses.

**Test.** `an_undecided_number_gets_no_value_in_the_rejects_file`.

**Cost.** Each such cell must be corrected.
