# A new cluster ran its first tasks under the previous version's rules

**Found by.** The model maintainer, while adding cluster version 3.

**How it showed.** A cluster starts at version 2, and a periodic job raises it once every member
answers. An index created before that, or while a founder is absent, would keep analyzer 2.

**Cause.** Version 2 was the only one, so nothing had needed the newest version at once.

**Fix.** A leader raises the version of a cluster without tasks before it registers one. No node has
data to roll back with at that point, so it does not wait for absent members.

**Test.** The scenario `first_batch_has_the_newest_version`. Its first form also passed without the
fix, because the periodic job won the race. It now stops a founder.

**Cost.** One more log entry before the first task.

**Second round.** The first upload to a cluster was then prepared with analyzer 2 and indexed again
in its batch. `transfer_needs_no_room_for_two_copies` showed it: the discarded files gave the node
the space that it should have lacked. A first guess blamed the rewrite of files at a start. Before
the first batch, a preparation now assumes the newest version. After an upgrade, the first batch of
version 3 still repeats its preparation if it creates an index.
