# A code such as `m8` matched distant words and missed its spelling with a space

**Found by.** An independent model tester of plain catalog use.

**How it showed.** `to220` missed "TO 220", `m8` returned "size M with 8 holes", and `hsse8` returned "HSS8".

**Cause.** A code matched by the pair keys of the ranking, which skip minor words and remove inflections.

**Fix.** Analyzer 3 indexes a separate, exact key for up to four letters directly before a number. A phrase
would need no new term, but cannot end in a prefix.

**Test.** `part_numbers::a_code_matches_only_its_letters_directly_before_its_number`.

**Cost.** One more posting for each such pair of tokens; not measured.

**Open.** Analyzer 2 lacks the key: `a_code_matches_only_its_letters_in_an_upgraded_index`.
