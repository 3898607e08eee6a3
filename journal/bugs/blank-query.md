# A blank query panicked

**Found by.** An independent model tester of the guards and limits.

**How it showed.** With a space in `nonSeparatorTokens`, the query `" "` got 500.

**Cause.** The tokenizer made a word of it, while the search took it for empty and loaded no
attribute roles.

**Fix.** A blank query is parsed as the empty one.

**Test.** `text_cases::a_blank_query_is_empty_even_if_a_space_is_no_separator`.

**Cost.** None.
