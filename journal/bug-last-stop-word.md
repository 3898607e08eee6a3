# A last stop word was required without prefix search

**Found by.** An independent model tester of search answers.

**How it showed.** With `prefixSearch` disabled, `hose 3/8 in` matched nothing under
`matchingStrategy: all`.

**Cause.** The parser kept the word as a possible prefix before it checked the setting.

**Fix.** It checks the setting first.

**Test.** `text_cases::a_last_stop_word_is_ignored_without_prefix_search`.

**Cost.** None.
