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

## On 12 million documents

[experiments/storefront/measure.py](../experiments/storefront/measure.py) sends the reference mix through HTTP to one node of 02995a51 (no PGO, no result cache), in
blocks of 50 with and without the rule, and reads the server's CPU time. Each cell has the ratios of three rounds of new searches, after one that warms the caches.

- *Parts* is the reference catalog: 1,000 searches a round, a load average of 90-160 on 32 cores, and `maxTotalHits` 100,000.
- *Offers* has each part six times on average: 600 searches a round, a load average of 35-60, and the default `maxTotalHits`.

| Rule that applies to every search | 100,000 parts | 100,000 offers | 12 million parts | 12 million offers |
| --- | --- | --- | --- | --- |
| µs without a rule | 220-570 | 310-430 | 700-1,040 | 690-1,000 |
| None on either side | 1.07, 1.07, 1.03 | 0.98, 0.99, 0.96 | 0.99, 1.04, 1.05 | 1.10, 1.04, 1.03 |
| Hides 100 ids | 1.23, 1.24, 1.16 | 1.12, 1.04, 1.07 | 1.32, 1.33, 1.43 | 1.48, 1.46, 1.26 |
| Pins 3 ids | 1.25, 1.26, 1.21 | 1.25, 1.19, 1.21 | **1.65, 1.80, 1.75** | 1.43, 1.39, 1.44 |
| Boosts a brand with 10% of the documents | 1.28, 1.25, 1.29 | 1.20, 1.30, 1.26 | 1.45, 1.36, 1.41 | 1.44, 1.46, **1.51** |
| The same, with `maxHits` 3 | 1.26, 1.24, 1.15 | 1.27, 1.26, 1.28 | **1.58**, 1.44, 1.49 | **1.69**, 1.49, **1.63** |
| Demotes `stock = 0` | 1.24, 1.35, 1.29 | 1.26, 1.22, 1.16 | 1.19, 1.37, 1.43 | 1.21, 1.29, 1.39 |
| Boosts two brands and demotes `stock = 0` | **1.62, 1.58, 1.71** | **1.54, 1.54, 1.56** | **3.12, 2.66, 2.62** | **2.96, 2.67, 3.02** |

Several weights miss the target of 1.5 by far, and pins and `maxHits` narrowly. None was profiled. For each rule and index, the first page and the total of 48-60 searches
equalled a model that reorders all plain matches. Searches with 50,000 matches or more were timed, but not checked.
