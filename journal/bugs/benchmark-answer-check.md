# The benchmark's answer check accepted any hit for a short word

**Found by.** A model reviewer of the commit history.

**How it showed.** Two edits were allowed in every word, so a word of two letters matched every
document.

**Cause.** Commit 994c40e loosened the check to accept singular forms, instead of listing them.

**Fix.** The edits follow docs/search.md: none below five letters and in numbers, one below nine.
Plural endings, leading zeros and tire sizes are listed.

**Test.** `a_word_matches_only_within_the_edits_of_its_length`.

**Cost.** None for the server. Earlier benchmark runs were checked with the looser rule.
