# A part number's own spelling was not first

**Found by** an independent model tester of catalog searches.

**How it showed.** `KX232CPE+` returned `KX232CPE` first, and `вк-2101-10` returned `ВК2101-10` before `ВК-2101-10`.

**Cause.** The hash of a spelling ran from the first token to the last, and lowercased only ASCII.

**Fix.** It includes the signs at both ends, and lowercases every letter. Brackets, quotes and sentence punctuation are no signs, so a pasted `(KX232CPE)` keeps its spelling.
The text section has version 5, so nodes rebuild it once.

**Test.** `the_own_spelling_includes_signs_and_ignores_the_case_of_all_letters`.
