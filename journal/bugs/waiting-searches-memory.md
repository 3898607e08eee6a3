# Waiting searches exhausted the heap

**Found by.** An independent model tester of the guards and limits.

**How it showed.** About 700 searches of 63 KB that waited for `minTaskUid` took a node past 5.7 GB.

**Cause.** A read was parsed before it waited, and a parsed element condition repeats its path in
each condition: 170 times the size of the text. No budget counted it.

**Fix.** A read of over 1 KiB keeps only its text while it waits for a task, a lease or a permit,
and is parsed again to execute. The text counts toward the memory budget. Reserving an estimate of
the parsed size was rejected, because indexing could then make ordinary searches fail.

**Test.** `extreme_requests::waiting_searches_hold_no_parsed_filters`.

**Cost.** Such a read is parsed twice. Not measured.
