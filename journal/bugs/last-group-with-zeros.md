# The last group of a part number did not match if it began with zeros

**Found by.** An independent model tester of search answers.

**How it showed.** `095` did not find `760-095`.

**Cause.** The minimum of three characters applied after zeros were removed.

**Fix.** Analyzer 3 pads such a key with zeros, and queries do the same.

**Test.** `part_numbers::a_short_last_group_matches_with_its_zeros`.

**Cost.** One more term for each such number.

**Second round.** The phrase `"095"` still missed `760-095`, because phrases, negations and synonyms
built their key without the zeros. They now pad it too. The same test covers the phrase.
The ranking model lacked this rule for phrases, which one of the 104 histories of its largest run showed.
