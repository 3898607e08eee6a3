# No timeout makes a node trust its disk

## Problem

After 10 s without a strict quorum, a majority plus one of rebooted voters elected a leader. With two of five
disks restored from images and a third voter unreachable, that [lost acknowledged tasks](bugs/two-old-images.md)
under default settings. The proof there shows that a protocol keeps either durability or unattended progress.

## Options

| Option | Verdict |
| --- | --- |
| Keep the clause, and document the limit | A loss under default settings |
| Delete the clause | Saves about 25 lines, but a site that never restores images would need an operator for no gain |
| **Off unless `--unverified-quorum-timeout-ms` is set** | Chosen. The switch is `RaftConfig::unverified_quorum_timeout` |

**Cost.** After a power loss that one of five machines does not survive, writes wait without a bound, where they
resumed after 10 to 16 s. Clusters of three never had the clause. Searches continue, and nothing changes in normal
operation. The scenarios of disks and identities run with and without the flag, and half of the random seeds set it.

## The remedies

**`trust-disk`** is needed on three of four survivors, not on one: the silent voter and two old images would be a
majority that hides a task. The status therefore says "on each of".

**An empty replacement** answers for the lost id, but candidates dialed only the dead machine's address. So the remedy
worked only with the same address or DNS name. A node now remembers who called under a member's name with an unknown
id. If that node has an empty log and the member is silent, the member's id is dialed there. The rule is unchanged: a
replaced id grants nothing. This took 25 lines.

## Images of a former membership

These [still elect a leader](bugs/images-of-two-voters.md), and the plan was to assert only that the fork is reported.
That assumed that it was. It was not, for two reasons.

1. A later voter that returned alone asked the new leader for admission, and was told that it had been removed and
   should start with an empty data directory. That erases the only copy of the lost tasks. The request now carries the
   applied entry, and a confirmed leader that lacks it answers with a fork.
2. Machines are usually stopped for an image. Both histories then begin the same term at the same index, and
   no comparison of log ids tells them apart.

| Option for the second | Verdict |
| --- | --- |
| Compare the uid and timestamp of the last task | Misses a history without a task, and Raft would still match the equal log ids |
| An unverified candidate skips a random number of terms, if its probes show no leader | Built first. It failed with a removed voter, which was verified by its marker and won with the votes of two images |
| **A candidate skips terms once a quorum with an unverified voter has granted its pre-vote** | Chosen. It needs no probe and deposes no leader. The only voter skips before it campaigns |

The skip is up to a million terms. It costs one more sync of the vote and one round of pre-votes, only in elections
after a reboot.
