# The scrub took shared locks at low priority

**Found by.** A model reviewer of 0.4.0.

**How it showed.** The threads of a scrub had niceness 10. Its effect on latency was not measured.

**Cause.** The cluster started the scrub on a background thread, whose priority its pool inherited. At each yield it took the mutex of the core
scheduler, which request threads take too, and it was charged for a core of which the kernel gave it a tenth.

**Fix.** The scrub starts at normal priority, and the core scheduler limits it, now also while it verifies string tables. Debug builds assert that
no thread of low priority starts a pool or waits for a batch.

**Test.** With that assertion, every process test that runs `cluster verify`. They were not run with the old priority.
