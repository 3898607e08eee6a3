# A command retried on the node that had just failed

**Found by.** One failure of `commands_send_at_most_one_request_to_a_failed_first_url` in a full test run.

**How it showed.** `restore-index` sent two requests to a node that passed its health check and failed every
request.

**Cause.** From reading the code: the search for a fresh node wrapped around to the failed one if the other
was briefly not fresh.

**Fix.** After a failure, a command selects among the other nodes.

**Test.** `a_retry_leaves_a_failed_node_for_one_that_is_not_fresh`.

**Cost.** A retry can go to a stale node once before it returns to the only fresh one.
