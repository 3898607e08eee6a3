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
indexed. This is open: `a_last_stop_word_is_no_required_prefix` is expected to fail.

**Failed attempt.** Ignoring a last stop word beside other terms was worse, as a third model tester showed:
`add-on` missed "Addon kit", `fuse 10a` ranked "Fuse 10 V" first, and `12345-A` matched `12345-B` under
`matchingStrategy: all`. It is reverted. See `a_last_stop_word_is_completed_and_joined`. An optional term was
not tried.

**Also open.** Without a strategy and `partNumberAttributes`, `12345-A` returns `12345-B` if `a` is a stop word,
as in 0.2.0. The phrase that finds mentions of the number omits stop words. No fix was tried.
`a_number_that_ends_in_a_stop_word_returns_no_other_part` is expected to fail.
