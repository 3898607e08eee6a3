# `2-1/2` was two tokens after a quote, a tag, a colon or a line break

**Found by.** An independent model tester of search answers.

**How it showed.** The phrase `"2-1/2 inch"` missed `Clamp 2-1/2 inch`, and its negation kept that
part.

**Cause.** The whole part of a mixed number had to follow a space, `(`, `x` or `_`.

**Fix.** Analyzer 3 also accepts control characters, quotes and other punctuation that joins no
groups. `#8 1/2` and `1/4-20 1/2` stay separate numbers.

**Test.** `a_mixed_number_is_one_token_after_punctuation_since_analyzer_3`.

**Cost.** None. An index from an earlier release keeps its analyzer.
