# A new synonym that is a stop word was accepted and never applied

**Found by** an independent model tester of the fixes to filters and synonyms.

**How it showed.** With the stop word `at`, `automatic: [at]` got 202, and `automatic filter` missed `AT filter`.

**Cause.** [An earlier fix](stop-word-synonym-refused.md) counted a stop word as a word, but it is not indexed.

**Fix.** A key or an alternative needs another word, as in 0.2.0, unless the index already has it. An
alternative must be stored under the same key.

**Test.** `a_stop_word_is_refused_as_a_new_synonym`.

**Cost.** Another index refuses a copy of settings with such a synonym, and names it.
