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

**Second fix.** The task also listed the distinct paths of all filters, which take as much memory if every
condition names another attribute below a long path: 154 MiB for 120,000 paths of 1 KB.
Once the paths exceed the text of their filters by 8 MiB, a further filter counts as reading whole top-level
fields. That can refuse more late writes. The test is `a_late_write_holds_few_paths_of_filters`.
