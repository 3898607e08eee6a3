# A late write parsed all retained filters at once

**Found by.** An independent model tester of the search fixes.

**How it showed.** After 58 versioned deletions with element filters of 70 KB, one late document raised
the peak RSS from 234 to 934 MiB, with a budget of 477 MiB.

**Cause.** The task held all newer filters in parsed form, in which each condition inside braces repeats
their path.

**Fix.** A task keeps parsed filters up to 16 MiB of paths. It parses the others for each evaluation,
one at a time. Keeping none was rejected on paper: a late feed would parse ordinary id lists again for
each chunk.

**Test.** `filter_heap::a_late_write_holds_few_parsed_filters`.

**Cost.** Filters beyond the limit are evaluated by one thread. Results are unchanged.

**Open.** The task still lists the distinct paths of all filters, which take as much memory if every
condition names another attribute below a long path: 154 MiB for 120,000 paths of 1 KB.
`a_late_write_holds_few_paths_of_filters` is expected to fail. Listing only their parents was not tried,
because the paths decide which late writes are refused.
