# `restore-index` and `import` tried a failed first URL for every request

**Found by** an independent model tester of the operator's tools.

**Symptom.** With three URLs, 400 writes a minute and the first node paused, an undo was unfinished
after 900 s. With that node killed it took 69 to 175 s, and 0.6 s with its URL last.

**Cause.** Each request of `TaskSubmitter` began at the first URL, which cost 61 s (paused) or 1 s
(killed). The undo sends a request for each later task. `backup` kept its URL, but waited 120 s for a
paused first node.

**Fix.** The client keeps one current URL for all its requests. At the start and after a failure it
selects the next node that answers `/health` within 3 s, as the `cluster` commands did at their start.

**Test.** `commands_send_at_most_one_request_to_a_failed_first_url`.

**Cost.** One probe at the start and after each failure, and none with a single URL. A node that is
paused while it is in use still costs one request timeout.
