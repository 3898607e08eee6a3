# A command retried on a paused node

**Found by** an independent model tester of the operator's tools.

**How it showed.** With `import --url n0,n1` and n1 paused, one 429 from n0 sent the retry to n1. The command failed
after 64 s without a second request to n0.

**Cause.** [The failed node was no candidate](retry-returns-to-failed-node.md), and if no probe was answered, the
command took the next URL although its probe had just timed out.

**Fix.** Probe results are ranked: fresh, not fresh, connection error, timeout. If no other node responds, the failed
node is probed and ranked too. A restarting node therefore also precedes a paused one.

**Test.** `a_retry_returns_to_the_failed_node_if_the_other_is_paused`.

**Cost.** One more probe, of at most 3 s, when no other node responds. A node whose health check always takes over 3 s
gets no retry while another URL responds, and [at first got none beside a dead one](command-prefers-dead-url.md).
