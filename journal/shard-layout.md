# The layout of shards

How members and data come to be in shards, what is retained for each, and how a cluster with shards is backed up.
Process figures are wall times of a debug build on a machine with a load of about 100 on 32 cores.

## A member's shard

The shard must be in the log, because the retention floor counts the checkpoints of a shard's members.

| Option | Problem |
| --- | --- |
| The `--shard` flag in the Raft membership | A split changes the shard and not the flag. A restart would move the member back |
| An `AssignMember` entry after the admission | A leader can crash between the two, so every reader needs a state for a member without a shard |
| The state machine reads each membership entry (chosen) | None found. It needs no new entry, and an unsharded cluster logs nothing more |

A node asks for its own shard by its Raft id, and not by its name. A name that was removed and added again with
another flag would otherwise replay the log as its earlier namesake.

Digests are equal on all shards, so a checkpoint of the wrong shard passes verification. The first plan had the
receiver of a snapshot check the source's shard. That fails without a leader, where the receiver's log may lack the split.
The source decides instead, because its log covers its own checkpoint. A local checkpoint records its shard.

Voters stay in shard 0. They store every payload anyway, and the floor of shard 0 then follows the voter sets as before.

## Splits

- The state machine selects the new shard's id. If the receiving node did, a repeated `Idempotency-Key` would get
  another id, and so be refused as a different request.
- The task has the type `networkTopologyChange`, which Meilisearch has, because some SDKs parse task types into an
  enum. Whether each SDK knows this one is not tested.
- The state machine only knows recorded checkpoints, and with an empty log even dead members have one. A split with
  them would delay every write until its abort, so admission also asks the members whether they are fresh.
- Members prepare a halving before the task is registered. Halving 1 million small documents on 8 nodes then took a
  batch of 51 ms, and the slowest concurrent small write took 236 ms (one run). The engine alone needs about one
  core-second for each million without the preparation.

A new empty shard first copies shard 0 and then deletes it. Starting from the metadata alone would save that copy,
and would need a second kind of snapshot. A large cluster keeps no documents in shard 0, so it was not built.

## Retention

One floor for the cluster is safe, and lets one absent shard retain every feed. With a floor for each shard, the
question is which shards need a payload. The protocol's model stores a set of holders with each payload, and extends the
sets at a split. The state machine stores nothing: a shard needs a payload if its ancestor at that task was involved.
`tests/layout.rs` in `lockstep-tasks` compares the two on 15,000 generated steps.

Replay records stay until the lowest floor passes them, so an outage makes them grow, and writes get 429 at a million.
That limit alone would let the pin of one absent member refuse all writes: 2 hours at 140 tasks a second.
So from half of the limit, the pins that hold the lowest floor expire.

Scans that walked all replay records each second (payload repair, the byte budget) now walk the retained payloads.

## Backups

| Option | Problem |
| --- | --- |
| The client opens a backup on a member of each shard | It needs their HTTP addresses, and a load balancer hides them |
| A pin holds every floor during the backup | It needs a leader, which `--allow-stale` lacks |
| One node holds the others' checkpoints open and forwards their chunks (chosen) | All bytes pass through that node |

An unsharded restore gives archived tasks new batches. With shards that would need live decisions, and a shard whose
members start a few seconds late would be suspended, which aborts acknowledged tasks. So the archive has each batch's
decision, and a restore keeps the batches. The cost is that `--until-task` must end a batch.

A recovery keeps the shard of each name. The flags cannot tell it, because a split does not change them.
