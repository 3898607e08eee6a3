# A paused node stalled `backup --follow` and `cluster status`

**Found.** An independent tester of the operator's tools paused the node at the first of three URLs.
Nothing was archived for over 30 s, and the status never came.

**Cause.** A paused node accepts connections. The archive waited 120 s for each request, and the
`cluster` commands had no timeout.

**Fix.** The `cluster` commands first probe for a node that responds. The archive's timeout is four
times the last page's duration, at least 10 s, and doubles with each failure.

**Tried.** A fixed short timeout was rejected: a page with a large payload would never complete.

**Test.** `commands_leave_a_paused_node_for_the_next_url`.

**Cost.** One more request for a command with several URLs. The archive still lags about 11 s when
its node pauses.
