# Price lists

## Problem

Each of 3,000 shops filters, sorts and facets by its own price. With the prices in the documents, a part took 48 KB, a contract
rewrote the catalog, and a part without a shop's price had no fallback. The targets for 100 million prices were twice a plain
search's CPU, 100,000 rows visible in 2 s, and 60 bytes for each price.

## Design

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where rows are | Documents of an ordinary index, with a section that hashes each list's net rows by document id | Another store, which needs its own log entries, checkpoints, backups and repair |
| The join | In place, by an 80-bit key of the id, which both indexes store | Catalog ordinals in the rows, which every merge of the catalog would change |
| Search features | A view of the catalog for one search, whose field has the effective prices | A case in each feature |
| Caches | Keys hold a hash of the rows' content. Cached candidates include deleted rows | Invalidation, where one missed case shows another shop's price |

No column of effective prices exists. The bounds of a list's factors turn a condition into one on the stored column. Documents
with a net row come from cached *net candidates*, 4 bytes each with a coarse price. Only the remaining documents get exact prices.

## Alternatives

[experiments/price-layouts](../experiments/price-layouts) has the patch and the command. The catalog has 1 million listings, and 300 lists
have 10 million rows. The storefront mix has a price facet on every page. These are mean microseconds of CPU time in 1,000 searches, so many
lists are cold. The layouts ran alternately on a machine with a load average above 200, and gave equal responses.

| Layout | All searches, in three runs | Category pages |
| --- | --- | --- |
| No lists | 1,090; 1,050; 786 | 964-1,326 |
| **Narrowing by factors and net candidates** | 2,533; 2,672; 2,160 | 4,686-5,873 |
| `probe`: no net candidates, so each candidate probes the net rows | 4,821; 5,258; 4,983 | 17,284-17,987 |
| `exact`: no narrowing of sorts and facets, and no range test in the row table | 8,268; 7,209; 6,416 | 24,775-31,958 |
| `column`: a column for each list, when it is not cached (one run) | 75,904 | 82,068 |

A column also takes 4 bytes for each document and list, or 12 GB for 3,000 lists of this catalog, and any change of a factor invalidates it.

## Result

One node has 8 cores, 2 million parts and 3,000 lists with 100 million rows in `/dev/shm`. It answers the reference mix at 500 searches/s
beside the updates of both indexes, in alternating runs of 15 s. Every answer was checked. The build has the `profiling` profile.

```
lockstep-bench price-lists --server-binary target/profiling/lockstep --nodes 1 --cores-per-node 8 --data-dir /dev/shm/prices \
  --documents 2000000 --price-lists 3000 --prices 100000000 --bulk-megabytes 0 --repeats 3 --rate 500 --seconds 15 --threads 2
```

| Figure | Measured | Target |
| --- | --- | --- |
| CPU for each search, with lists and without, in µs. The first pair starts with every list cold | 1,801 / 1,248; 1,736 / 1,296; 1,662 / 1,074: 1.34-1.55 times | 2 times |
| The same for the first version, with half the load on the machine | 1,233 / 669: 1.84 times | |
| The storefront mix above, without HTTP | **2.3-2.7 times**, and 4.2-4.9 for category pages | 2 times |
| 100,000 rows visible, from the first byte | 0.42-0.52 s | 2 s |
| Space for each row | 53.1 bytes | 60 bytes |

The machine's load raises the fixed cost of a request, so an idle machine will show a higher ratio than the first row.

## Wrong guesses

- The first version gave a price index a row table, as any index has. No search reads it, and it took space to 61.1 bytes for each row.
- Narrowing by the bounds of the factors seemed enough for ranges. With factors far apart, much of a catalog is undecided, and testing
  each of those rows is the largest cost. Coarse net prices and a tighter loop only took a category page from 6.4 to 4.9 ms.
- That page still misses the target. A plain price range reads cached counts, and an effective one tests a row for each document.

## Partitioned catalogs

A partition needs the net rows of its own documents, and all factor rows.

| Option | Result |
| --- | --- |
| Partition the rows by `documentId` | Not built. An update by a row's id could move it between shards, and factor rows belong to all |
| Send a list to the partitions with the search, and cache it there | Not built. Most of 3,000 lists are cold, so many searches would carry 500 KB, after a further round |
| **Keep the whole price index in each of the catalog's shards** | Chosen. Each applies a task as to a whole index, and only the first reports it. A search does not change |

The price is that each shard indexes every row, and stores 5.3 GB for 100 million. The price model's small catalogs run on partitions
too, and the oracle of writes replicates 15% of its new indexes. Searches with lists were not timed on partitions.
