# Search rules

## Problem

Shops pin, hide and boost documents by query and date. Every node must give the same answer, the result cache must stay exact, and a
search without a rule must not pay for them.

## Options

They were compared by reasoning. Only the chosen ones were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where rules live | In a setting of the hidden index `.meili_dsr`, so tasks, digests, snapshots and backups cover them | The task state, which a search does not read at the version of its index |
| Time windows | The time of the last rule task. The leader registers one at each boundary | Each node's clock, by which replicas would disagree |
| The result cache | The applicable actions are copied into the request, and so into its key | Clearing the cache at each change of a rule |
| Hiding | A condition of the filter, so totals, facets and partitions need no code | Removing hits afterward |
| Weights | Plain queries, repeated on the documents that outweigh the lightest hit | Weights in the top-k search, which would loosen every score bound. Reordering the first hits, which misses a boosted document behind them |

Pins and weights need all documents of an index in one executor, so a partitioned index refuses them.
A test compares random rules and searches with a model that reorders the complete results of plain searches.

## Measurements

One node with an optimized build and no result cache, on a machine with about six times as many runnable threads as cores. The figure is
the server's CPU time in µs for each of 1,000 benchmark searches over HTTP: the median of three alternating runs, which differ by up to 50%.

| Rule that applies to every search | 10,000 documents | 600,000 documents |
| --- | --- | --- |
| None | 300 | 270 |
| None, of 200 rules | 310 | 280 |
| Hides 100 ids | 270 | 370 |
| Pins 3 ids | 310 | 340 |
| Boosts a brand with 10% of the documents | 360 | 410 |
| The same, with `maxHits` 3 | 340 | 330 |
| Demotes `stock = 0` | 330 | 370 |

One rule costs up to about 1.5 times the plain search. Nine runs on the small index under twice the load gave 1.3-1.5 for each kind,
and 1.2 for the 200 rules that do not apply. Several weights in one query were not timed.
