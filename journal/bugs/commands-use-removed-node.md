# Commands failed on a removed node in `--url`

**Found by** an independent model tester of the operator's tools.

**How it showed.** With a removed node first in `--url`, `cluster remove` failed after 30 s and claimed that no
majority was reachable.

**Cause.** Every command took the first node that gave any answer to `/health`. A removed node answers, and has
no leader.

**Fix.** The shared client takes the first fresh node, and the first that answers only if none is fresh. It also
leaves a node that answers 503 and has lost its lease meanwhile. A node's `no_quorum` error includes its
`membershipBlocker`.

**Test.** `commands_skip_a_removed_node_that_is_first_in_the_urls`.

**Cost.** While no node is fresh, a paused node anywhere in `--url` delays a command by 3 s.
