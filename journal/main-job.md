# The main job and its benchmark

## Problem

The figure that matters is correct searches per second per core at p99 <= 20 ms with the update
stream running. The starting figures were closed loop on one node with 8 cores: Meilisearch 1.60.1
never met the limit with updates (155 without), OpenSearch 3.5 reached 310, and an engine prototype
took 205 µs a search without HTTP.

## Checking every answer

- **A second search engine in the driver** would be exact, but slower than the server and too large
  at 60 million documents. Exact ranking is left to the property tests on small indexes.
- **Regenerating each hit (chosen).** A document is a pure function of seed, index, id and revision,
  and the model stores only acknowledged updates. Every hit is compared field by field with the
  model at the answer's `lastAppliedTaskUid`. That cannot see documents that should have been
  returned, so each query names a source part that must appear in a short result, and a sample of
  answers is audited against a scan of the whole index.
- An answer can reflect a task before the driver has its acknowledgement, so a failed check is
  repeated after the run with the complete model.
- Several drivers would need each other's task uids. Giving each a disjoint set of indexes needs no
  coordination.

## Workload choices

- A plain Zipf law over parts gives the first part 5% of all searches. Grouping ranks by 16 keeps the
  skew, and 83% of the first 100,000 searches are distinct. Documents average 398 bytes.
- A 20 s capacity step contains a 300 MB task, 15 times the reference density, because the window
  must contain a bulk task, a merge and a checkpoint.
- Timers fire on 1 ms ticks and latency runs from the scheduled time, so every figure includes about
  1 ms of the driver's own delay.

## Baseline

The tag `baseline` is commit `3817f76e617dd37bd8d2e9d50334b5a6760eb253`. The benchmark command is
`target/release/lockstep-bench main-job`. With `--seed 5` on five 2-core nodes, the baseline's figure
was 0 in three of three runs: at 6,000 searches/s, 29,000-39,000 of 120,000 searches failed. `ca9a081`
had at that rate a p99 of 78, 12.9 and 344 ms, and scored 0, 600 and 0 per core.
[full-scale.md](full-scale.md) has the baseline at 60 million documents.

## First comparison with a peer

[The manual](../docs/performance.md) has the figures. Tests ran on four other cores during the first
round. OpenSearch's cold warm-up at 1,500 searches/s failed 21,456 of 60,000 searches, so its JIT
compiler may not have finished in the measured runs. Meilisearch refused the 300 MB loads with its
default 100 MB limit, and needs `--http-payload-size-limit`; that run was not repeated.
