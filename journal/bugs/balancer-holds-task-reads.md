# Behind HAProxy, a read of a task hung on a paused node

**Found by.** A model review of the manual against `deploy/haproxy.cfg`.

**How it showed.** A `GET /tasks/0` that reached a node in the moment it paused got no answer within the
test's 120 s. An SDK's `waitForTask` hangs in the same way. A 503 for such a read also reached the client.

**Cause.** The file counted only searches and reads of indexes and statistics as reads. Every other
request had a write's timeout of one hour, and no retry.

**Fix.** Reads of tasks, batches and keys are reads too. An earlier change had only narrowed the
manual's sentence. An independent model tester of this fix found that it omitted `/health` and `/version`.

**Test.** `load_balancer::reads_of_tasks_and_batches_are_retried_when_their_node_pauses`.

**Cost.** Such a read is retried on another node if its node sends nothing for 5 s.
