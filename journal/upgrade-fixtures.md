# Upgrades are tested on data that the released binaries wrote

**Problem.** Only format 1 had fixtures. Cluster version 2 was tested by today's code with a flag, so a
change to an old rule changed the test's expectation too.

**Design.** `cargo run --example create_fixture -- --output FILE BINARY...` runs two rounds of about 90
tasks with each released binary, with a checkpoint between them, and kills it. A fixture has the data
directory, a backup whose archive has every round after the first, and the binary's own answers:
documents, settings, tasks, batches, keys and the digest. `tests/api/upgrades.rs` opens, kills and
restores each one, and compares its searches with those of a newly loaded index.

| Fixture | Binaries | Documents that four of its filters delete |
| --- | --- | --- |
| `release-0.2.0` | 60ca6d0 | 15, 0, 9, 0 |
| `release-0.3.0` | 7761dc8 | 12, 3, 15, 12 |
| `release-0.2.0-to-0.3.0` | Both | 12, 3, 9, 12 |

So there are three sets of deletion rules, not two: cluster version 3 on the columns of analyzer 2 loses
the second spelling of an instant. `release-0.2.0-forked`, made with `--forked`, is a node that has lost
tasks of its backup.

`release-0.4.0` and `release-0.4.0-shards` (`--shards`: six killed nodes, with a split between the rounds) add price lists,
element filters, search rules, undelivered webhooks, and the writes whose results cluster version 5 changes.

**Wrong guesses.** The first fixtures changed `searchableAttributes` in the replayed round. That
reindexes the text, so it would have hidden a checkpoint that is not rebuilt; another index now gets that
change. The first comparison found no difference in the text of 0.2.0, because it created its new index
before the cluster version had risen. It now waits, and 16 searches differed before the rebuild existed.

**Cost.** 3.8 MB of fixtures, and about 50 s for eight tests.
