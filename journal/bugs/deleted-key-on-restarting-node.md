# A deleted key read and changed the cluster through a restarting node

- **Found by:** an independent model tester of the clients and authorization.
- **Symptom:** a key was deleted while a follower was down. During that node's restart, the key listed its
  replacement's value, and removed a voter.
- **Cause:** a node without a lease authorizes with its own keys after 500 ms. The handlers then waited for the
  current state, or sent a command to the leader, without another check.
- **Fix:**
  - After a handler has read the task state, the dispatcher checks the key in that state. This covers keys, tasks,
    batches, backups and every 4xx.
  - A `cluster.update` request that changes the cluster needs a lease or a read barrier, unless it has the master
    key. This also holds under a 0.2.0 leader.
  - The leader checks the key again for a removal, a leadership transfer and, from cluster version 3, `fail-task`.
- **Tests:** `restarted_node_gives_a_deleted_key_no_newer_state_and_no_effect`,
  `cluster_update_without_a_majority_requires_the_master_key`, `leader_refuses_the_operator_commands_of_a_deleted_key`.
- **Cost:** without a majority, `trust-disk` needs the master key.
- **Rejected:** a barrier for every route. Backups and task listings must work without a majority.
- **Not covered, from reading the code:** the leader does not check the key of an archive pin or of `replay-index`, so
  one that began before the deletion completes.
