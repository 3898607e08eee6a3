# `STARTS WITH` and `CONTAINS` ignored an accent on the last letter

**Found by.** An independent model tester of search answers.

**How it showed.** A deletion by `category STARTS WITH "Ku"` also removed the parts in `Kühler`.

**Cause.** Texts are compared in NFKD, in which an accent follows its letter, so a match could end
between the two.

**Fix.** A match counts only if no combining diacritical mark follows it. Tasks of cluster version 2
keep the old rule, and do not use a preparation for such a filter.

**Test.** `substring_filters` in the engine tests, for both cluster versions, with and without a
preparation.

**Cost.** `CONTAINS` scans each matching value that is not ASCII once more. Not measured.

**Second round.** Another independent model tester showed the same for kana voicing marks and final
Hangul consonants, which are now covered: `a_prefix_or_substring_ends_after_a_whole_syllable`.
