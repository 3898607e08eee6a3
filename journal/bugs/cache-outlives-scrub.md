# Wrong matches outlasted the scrub

**Found by.** A model developer, from the lead that the digest omits columns and the sampled queries have
no filter.

**How it showed.** A byte of a column file changed through a hard link and changed back, which stands for
a device that returns a wrong page once. An element filter that ran meanwhile had 0 of 149,880 matches,
and still had after `cluster verify` succeeded. The manual allows that only until the next scrub.

**Cause.** The scrub verified the files, but not what searches had derived from them.

**Fix.** A scrub ends by evicting all cache entries, in about 32 steps over at most 10 s. It also builds
each string table again, and disables one that differs. Filters in the sampled queries were rejected on
paper: a sample would almost never use the wrong entry.

**Not covered.** An entry that a search derives from a wrong one during the eviction lasts until a later
scrub. The column overlay of a patch that was applied while the bytes were wrong, and the few values
that a reader decodes once, last until a merge or restart. None of these was reproduced.

**Test.** `integrity::a_scrub_discards_what_filters_derived_from_bytes_that_were_wrong_for_a_time`.

**Cost.** Searches compute each cache entry again every 10 minutes, and a scrub takes up to 10 s longer.
