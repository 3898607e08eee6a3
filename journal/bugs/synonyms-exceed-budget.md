# Synonyms past the word budget still cost time

**Found by.** An independent model tester of the API.

**How it showed.** With 300,000 alternatives for one word, a multi-search of 1,000 queries of 64 words got no
answer in 60 s, on one document.

**Cause.** Each word collected and sorted all of its alternatives before the budget applied.

**Fix.** The stored lists are sorted, so they are merged lazily. The merge ends when the budget is spent, or
after 256 alternatives that do not fit its rest.

**Test.** `request_cost::synonyms_past_the_word_budget_are_not_read`.

**Cost.** A response that was already `degraded` can lack a short alternative behind 256 longer ones.
