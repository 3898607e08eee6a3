# Wiped founders could form a second cluster

**Found by** a reviewer who read the membership code. It was reproduced in the simulator.

**Symptom.** Three founders grew to five voters, and two founders were removed. When the three started
with empty disks and did not reach the other two, they formed an empty cluster and accepted writes,
although only one voter of three had lost its disk.

**Cause.** The leader checked that the founders are a majority of the voters only when the cluster grew.
And `--join` on the remaining founder did not help: it still confirmed to a removed founder that it was
empty, and became a founding member.

**Fix.** A removal or a demotion that would give the other voters a majority is refused until one
founder uses `--join`. No cluster forms with a node that uses `--join`. One founder is enough, so that
dead founders cannot block each other's removal.

**Rejected.** Letting the leader's probes stop a formation: they do not arrive during a partition.

**Test.** `founders_become_a_minority_only_once_one_of_them_uses_join`.

**Cost.** Such a removal needs one restart first. A new cluster can no longer list a node with `--join`
in its `--peers`.
