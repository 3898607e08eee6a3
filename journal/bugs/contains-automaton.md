# A long `CONTAINS` pattern stopped replicas, blocked searches and exhausted memory

**Found by.** An independent model tester of the guards and limits.

**How it showed.** One 200 KB deletion filter stopped all tasks on every replica for over 60 s.
Sixteen abandoned searches with it kept a node busy, and eight searches of 1 MB took the heap past
5.7 GB.

**Cause.** `AhoCorasick::new` builds a DFA for up to 100 patterns. That takes 1 KiB for each byte,
and quadratic time for a periodic pattern. The tokenizer built its separators and dictionary the
same way, and compared each separator with each non-separator.

**Fix.** Patterns of over 64 bytes in total, and the tokenizer, use `daachorse`, whose construction
is linear. The first attempt kept `aho-corasick` and forced its NFA. That passed the three
reproductions, but 200,000 separators still took over 60 s: a profile showed 99.5% in
`Remapper::remap`, which is quadratic in the number of match states. Results are unchanged, so no
cluster version gates this.

**Test.** `request_cost::long_and_repeated_substrings_take_linear_time` and
`long_separator_lists_take_linear_time`. `many_substrings_match_like_each_alone` and
`dictionary_words_are_the_leftmost_longest_matches` check that the results are the same.

**Cost.** A long list of patterns is scanned without a SIMD prefilter. Not measured.
