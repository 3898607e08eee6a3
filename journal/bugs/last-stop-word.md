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
indexed.

**Failed attempt.** Ignoring a last stop word beside other terms was worse, as a third model tester showed:
`add-on` missed "Addon kit", `fuse 10a` ranked "Fuse 10 V" first, and `12345-A` matched `12345-B` under
`matchingStrategy: all`. It is reverted. See `a_last_stop_word_is_completed_and_joined`.

**In a part number.** `12345-A` also returned `12345-B` if `a` is a stop word, as in 0.2.0. The phrase that
finds mentions of the number omitted stop words.

**Fix of both.** The last stop word stays a term, so completions and joins rank as before, but the match rule
does not require it. A title that equals the query has the term. If the stop word is part of a word or number,
the other tokens give up to 1,000 candidates, and the stored documents decide. The term then counts like any
other.

Two options were rejected on paper. Excluding part number attributes from mentions leaves `12345-B` in titles.
Letting the previous term also cover the stop word ranks "Add kit" before "Addon kit" for `add-on`.

**Tests.** In `text_cases`: `a_last_stop_word_is_no_required_prefix`,
`a_number_that_ends_in_a_stop_word_returns_no_other_part` and the three that follow them.

**Cost.** `air in` now also returns the documents with only `air`, after the completions. A query such as
`fuse 10a` reads up to 1,000 documents. After a space the stop word is not looked up, so "Socket 1/2 in drive"
ranks like a hit that lacks a word.
