# Deletions through a slow replica blocked other writes for 12 s

**Found by** an independent model tester of recent fixes. A regression of 6d7c79d, in no release.

**How it showed.** In cluster version 2, a CPU-starved follower got four deletions by filter. A one-document write
through the leader then took 12 s.

**Cause.** Each deletion held its position for up to 5 s while its node applied earlier tasks, and the timeouts added up.

**Fix.** A node's checks share a deadline, which restarts only once the awaited task is applied. The timeout is 1 s if
the cluster has finished that task or the node's log lacks it, and stays 5 s while the task is unfinished.

**Test.** `checks_share_a_deadline_until_the_awaited_task_is_applied`, a unit test of the deadline. No project test
starves a replica.

**Cost.** A node that lags by over 1 s refuses such deletions with a retryable error until it has applied the task.
So does every node during the rest of a task for which a deletion has waited 5 s.

**Rejected.** One timeout of 1 s would refuse a deletion behind an ordinary feed on every node.
