# The result cache

## Problem

Real traffic repeats its most popular searches. [search-caches.md](search-caches.md#no-result-cache) estimated that too few
repeat within one version of an index. A prototype then gained 10-16% on another generator's mix, without tenants or a budget.

## Design

A response must equal a computed one at its `lastAppliedTaskUid`, for its key and tenant. Nothing may depend on remembering
to invalidate, or to add a new parameter to the key.

| Question | Chosen | Rejected |
| --- | --- | --- |
| The key | The serialized queries after their restrictions are applied. A shard computes the same answer from those bytes, so they are complete | The body and the credential: rules, claims and key changes would each need a case |
| Validity | The entry holds weak pointers to the views that its queries opened, and applies only to those. A merge costs one miss | The task uid, which any index's task raises; a counter in each index, which a swap or a restore must not forget |
| Price lists | The views are opened before the lookup, with their access checks. A priced view is derived for its request, so it never equals an entry's | A list of dependencies, which the next derived view would have to extend |
| Shards | A node caches the reads that it answers alone. A fan-out reads several versions, and is not cached | |
| The unit | A whole request | Each query of a multi-search: they share texts and one work budget, so a hit could change which request is refused |
| Bytes that were read wrongly | The key has the generation that a scrub raises | |
| Admission | From the second request among about 65,000, in any version. Others cost one hash and one load | Storing every response, which copies 10-50 KB that nobody reads |
| Eviction | `quick_cache`, by bytes. Each entry reserves its size from the memory budget | The pool of the segment caches, which would keep outdated entries for their past hits |

## Result

The method is that of [search-overheads.md](search-overheads.md#method), with `--result-cache-megabytes 48` against 0 and
with `--searches-per-update`. Responses were equal in each pair.

| Traffic | Searches between tasks | Hits | CPU time with the cache, on four cores |
| --- | --- | --- | --- |
| 35% of the requests from a Zipf head of 3,000, so 67% distinct | 6,000 | 21% | 0.866-0.881 |
| The reference mix of `lockstep-bench` | 3,000 | 0.2% | 1.008-1.016 |
| Its storefront mix | 1,200 | 0.9% | 0.994-1.003 |
| Unknown part numbers, which never repeat | 3,000 | 0 | 0.990-1.053: a miss costs about 0.7 µs of 39 |

So the cache **gains nothing on this project's benchmark**, whose requests hardly ever repeat exactly, and costs it up to 1%.
It is on by default, because it gains 13% where a third of the requests repeat. It is 190 lines, and refuses nothing.

The first version checked a key's length after serializing it. A multi-search of 500 queries with a token's large filter then took
983 MiB. The key is now written into a fixed buffer of 4 KiB.
