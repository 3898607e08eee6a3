# A command tried only a dead node beside a slow one

**Found by.** An independent model tester of [the fix](retry-selects-paused-node.md) that caused it.

**How it showed.** With one node that answered in 3.3 s and one dead node, `import` failed.

**Cause.** A refused connection ranks above a probe timeout, and the slow node never met the 3 s.

**Fix.** The probe timeout doubles, up to 48 s, after each round that has a timeout and no response.

**Test.** `a_retry_reaches_a_slow_node_if_the_other_is_dead` failed without the fix.

**Cost.** Beside a paused node, a command notices the return of a dead one up to a probe timeout later.

**Rejected.** Sending the request to a node that has timed out would hold it for 60 s if that node is paused.
