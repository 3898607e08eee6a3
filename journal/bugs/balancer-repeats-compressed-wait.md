# HAProxy repeated the wait of a compressed search

**Found by.** An independent model tester of the connectors.

**How it showed.** A gzip body with a `minTaskTimeoutMs` of 6 s got 504 after 30 s.

**Cause.** The rule for long waits looked for the parameter's name in the raw body.

**Fix.** Every compressed read has the long timeout. That alone would let a paused node hold it for 65 s
instead of 5 s, so a failed health check ends the attempt, and the first pass retries it.

**Test.** `load_balancer::a_compressed_search_waits_beyond_the_timeout_of_short_reads`.

**Cost.** A second pass for each compressed read, and a third list of addresses.
[load-balancer.md](../load-balancer.md) has the measurements.
