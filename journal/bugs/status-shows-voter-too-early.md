# `cluster status` showed a voter before the cluster could rely on it

**Found.** An independent tester of the operator's tools killed the restored node as soon as the
status showed three voters, as the manual allows. In 2 of 49 runs, writes stayed blocked.

**Cause.** The status took roles from the newest membership entry in the log. During the joint
configuration, and until the final one has committed, the cluster still needs a majority of the old
voters, and so the founder.

**Fix.** A member is listed as a learner until the node has applied a configuration in which it is in
every voter set.

**Test.** `restored_cluster_survives_its_founder_once_it_shows_three_voters`.

**Cost.** A new voter appears two commits later.
