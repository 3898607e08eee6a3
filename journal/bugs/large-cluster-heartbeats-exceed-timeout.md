# With slow heartbeats, the 16th member made read replicas lose their leader

**Found by** an independent model tester of recorded histories, with a heartbeat interval of half the election timeout.

**Cause.** A large cluster sends read replicas one heartbeat in four intervals, and the flags guarantee only two in an election timeout.

**Fix.** That period is at most half the election timeout. The defaults are not affected.

**Test.** `read_replicas_of_a_large_cluster_keep_their_leader_with_slow_heartbeats`.
