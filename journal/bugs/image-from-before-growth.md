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

## A founder that missed the growth

Three founders grew to five voters while one was down. The other two were restored from earlier images,
and the three elected a leader while the new voters were unreachable. Their disks, flags and messages
were those of a cluster of three after a power loss, so that state must not arise.

**Fix.** Only growth to an odd number of voters lets more disks fail. It now waits until every voter has
the log, so each knows of the learner. A voter can still stop between that check and the promotion. A
log with an even voter set and a waiting learner therefore assumes the larger minority in its quorums.
A dead voter of three or five can still be replaced under another name: add one, then remove it.

**Failed attempt.** With the check alone, or with the larger minority only for the first 10 s, a founder
that stopped right after the check has four voters in its log, and the two images are enough to elect it.

**Tests.** `two_images_from_before_growth_elect_no_leader_with_a_founder_that_missed_it`, which used to
wait for the growth that is now refused, `growth_continues_once_a_dead_voter_is_removed` and
`four_voters_with_a_pending_fifth_tolerate_two_old_images`.

**Cost.** That growth waits for a dead voter's start or removal. Meanwhile three of four voters elect no
leader if two of them have rebooted.

## Limits

Nodes cannot tell an old image from a reboot if every node that they know of shows the old state, and
after a reboot they must resume:

- A voter that was removed while it was down is started on its old disk, beside images of all the other
  voters of its time.
- The image of a single founder also restores its old flags, or was taken between a recovery and the
  first start.

The expected failures are `removed_voter_elects_no_leader_with_images_of_the_other_founders` and
`image_of_a_single_founder_with_its_old_flags_elects_no_leader`.
