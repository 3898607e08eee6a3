# A local process could pose as release 0.3.0 and copy documents

**Found by** the model that added the proof of the master key, which [recorded the gap](../peer-master-key.md).

**Cause.** Release 0.3.0 cannot prove its master key. Without a cluster secret, a node therefore accepted its protocol while a member
was below cluster version 4.

**Fix.** Only 0.4.0 runs beside this release, so the handshake refuses that protocol always. A node that finds such a peer running
exits at its start with the upgrade path. The policy that followed the members' versions is deleted, with the arrival stamps of
0.3.0 and the routes' checks for cluster version 4.

**Test.** `peer_that_cannot_prove_the_master_key_is_refused`. Its predecessor asserted the acceptance.

**Cost.** 0.3.0 upgrades through 0.4.0, or with a stop of all nodes.

**Second round.** An independent model tester saw a node exit at its restart beside a forgotten one with `--max-cluster-version 3`. Once the cluster
version is 4 no node can go back, so the check now ends then. `absent_member_of_version_3_delays_no_write` covers it.
