# A full feed reverted a newer price

**Found by** an independent tester of document writes.

**How it showed.** With `versionAttribute`, a feed had part A from 09:00 and part B from 11:00. It replaced A's price of 10:00, reported nothing as outdated, and sending that price again did not repair it.

**Cause.** The newest version in the payload, which the feed's deletions need, also replaced the version of every row.

**Fix.** From cluster version 5, a row keeps its own version. A feed whose rows have several versions raises no index-wide minimum, and a filtered one records in each document that it named it, as `PUT` feeds did.

**What failed first.** Plain version order loses parts. A part that one feed lacks gets that feed's floor, and its row in the next feed is older than that: after a truncated file, a relisting, or with a counter for each row, it would never return. So a feed's row overrides the floors of feeds that are not newer, and no floor of a deletion. The floor table marks which is which.

The replay model then found three paths that dropped the record of a naming feed, after which a late write let that feed delete the part: a stamp whose fields all have the floor's version, a replacement without a version, and a row below the floor.

**Tests.** `feed_rows` in `tests/engine`, and `equivalence::state_depends_only_on_the_task_sequence`, whose model had the same mistake. [A later fix](canceled-feed-deletions.md) replaced the mark in the floor table, and the allowances that this one had added to those tests.

**Cost.** Such a feed is subject to the deletions by filter that are newer than its oldest row. A stamp of a filtered `POST` feed now lists up to eight feeds. A nightly feed of 100,000 rows with 1% changes took 0.31 to 0.41 s, against 0.30 to 0.39 s with one `version`, which takes the former path. With a filter it took 0.61 to 0.93 s against 0.40 to 0.46 s (four runs each, a development build on a loaded machine). Versions that earlier releases raised stay raised.

**Deleting all documents** still resets the versions of the live ones. Clearing an index and loading the same file is its ordinary use, and floors would leave that index empty. A versioned deletion by filter does the other job, and the manual now says both.
