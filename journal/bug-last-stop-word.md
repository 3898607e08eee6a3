# A last stop word was required without prefix search

**Found by.** An independent model tester of search answers.

**How it showed.** With `prefixSearch` disabled, `hose 3/8 in` matched nothing under
`matchingStrategy: all`.

**Cause.** The parser kept the word as a possible prefix before it checked the setting.

**Fix.** It checks the setting first.

**Test.** `text_cases::a_last_stop_word_is_ignored_without_prefix_search`.

**Cost.** None.

**With prefix search.** Another independent model tester showed the same under the default `prefixSearch`:
`socket 1/2 in` missed the title "Socket 1/2 in", because the prefix was required and the stop word is not
indexed. A last stop word is now a prefix only if the query has no other term. See
`a_last_stop_word_is_a_prefix_only_if_it_is_the_only_term`.

**Cost.** While `hose intake` is being typed, `hose in` returns the hits of `hose`.
