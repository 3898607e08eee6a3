# An image from before the cluster grew elected itself

**Found by** an independent tester of consensus and membership, on real processes.

**Symptom.** A cluster grew from one voter to five. The founder was restored from an earlier image and
started while the others were paused. It acknowledged a write that was then lost, and showed a deleted
part as fresh.

**Cause.** In its own log the founder was the only voter, and so a quorum. It asked its peers before it
campaigned, but took their silence for consent.

**Fix.** A cluster grows from one voter only after that voter's `--join` or `--peers` names other nodes.
An unverified only voter now waits until each of them has answered, or for `cluster trust-disk`, and
does not campaign while one has applied more, or votes and has a longer log. The first start after
`restore` or `cluster recover` is exempt, because it has no marker and its peers start later.

**Tests.** `image_of_a_single_founder_waits_for_its_join_address` and
`image_of_a_single_founder_waits_for_its_listed_peers`.

**Cost.** After a reboot, an only voter whose flags name a stopped node accepts no write until that node
starts, the flags change, or an operator trusts the disk. There is no cost in speed.

## Still open

Nodes cannot tell an old image from a reboot if every node that they know of shows the old state:

- Three founders grow to five voters while one founder is down. The other two are restored from earlier
  images, and the three start while the new voters are unreachable. Their disks, flags and messages
  are those of a cluster of three after a power loss, which must resume.
  `two_images_from_before_growth_elect_no_leader_with_a_founder_that_missed_it` is expected to fail.
  Growing only while every old voter runs would prevent it, but no dead voter could then be replaced
  by a node with another name; that was not built.
- The image of a single founder also restores its old flags, or was taken between a recovery and the
  first start.
