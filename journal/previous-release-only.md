# Only the previous release runs beside this one

**Problem.** Running beside 0.2.0 needed gates in the write, read and apply paths, and a check that held
each deletion by filter until the receiving node had evaluated it under both rules. Two leaks had no fix,
because 0.2.0 lists no keys to its peers and names a key only by its uid.

**The difficulty.** 0.2.0 and 0.3.0 speak one protocol version, and a request does not name its sender.

| Option | Result |
| --- | --- |
| Refuse at admission only | A voter of 0.2.0 is already a member. It can still vote, lead and forward writes |
| Wait until every member supports version 3 | One dead node stops all writes after a full stop |
| Refuse the old protocol while the cluster version is 2 | An empty node also starts at version 2, and could not join a cluster of 0.3.0 |
| Refuse it while the log records a member below version 3 | A new node replays old memberships, and would stop in the middle |
| The same, but only in a membership that has the node itself | Chosen |

This release speaks protocol version 3, and also 2 unless that rule applies. After a full stop the
upgraded nodes reach only each other, update their records, and their leader raises the cluster version
to 3 before its first write. An absent member keeps its old record, so it stays refused.

A node that finds a refused peer running at its start exits with the upgrade path. It has not converted
its index yet, so the old binary starts again. Continuing would have been safe, but would leave an
operator who rolls by habit with one isolated node that cannot go back.

`--max-cluster-version` accepts 3 and above: version 2 would need all that was deleted.

**Checked with the released binaries**, on three nodes: a rolling restart from 60ca6d0 exits and changes no
index file; full stops from ea02804 and 60ca6d0; a forgotten node of 60ca6d0 gets no leader and answers
503 to writes; 60ca6d0 to 7761dc8 to this release, with an empty node in between.

**Cost.** 0.2.0 upgrades through 0.3.0 or with a pause. 130 fewer source lines outside `write/`. A node
that is upgraded while a leader of 0.3.0 has yet to raise the version can meet version 2 for a moment, so
the manual asks to wait for `clusterVersion` 3.
