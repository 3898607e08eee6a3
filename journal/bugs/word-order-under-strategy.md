# A `matchingStrategy` ignored the word order around `to` and `and`

**Found by.** An independent model tester of search answers.

**How it showed.** With any strategy, `hdmi to vga` tied "VGA to HDMI adapter" with "HDMI to VGA adapter",
and a title that equaled the query scored below 1.

**Cause.** The pairs of the index skip minor words. Under a strategy these are terms, so the query looked
up `hdmi to` and `to vga`, which only hyphenated titles have.

**Fix.** The pairs of a query skip them too. `hdmi to` counts as the pair as well, so that "HDMI-to-VGA" still
precedes "VGA-to-HDMI". The ranking model had the same mistake.

**Test.** `text_cases::word_order_across_a_minor_word_counts_under_a_matching_strategy`.

**Cost.** A hit whose title has "HDMI-to-DVI" also gets that pair.
