# Facet ranges and the hits of a group

A price histogram and a part's best offers each took about 20 queries. The target for `facetRanges` and `hitsPerGroup` was 1.5 times the
CPU of the nearest plain search.

## Ranges

| Option | Result |
| --- | --- |
| Count every value, and add up the ranges | Kept only under `distinct`, which reads every match anyway. A plain facet counts just its first 100 values, and a sampled lane would read most rows from the column |
| Cache a coarse histogram, and read the documents of the buckets at the bounds | Not built. With 256 buckets and 20 bounds, that is 8% of a segment |
| **A histogram whose codes are merged between the bounds** | Chosen. It is one vector pass for each range, and only the rows in the gap of a bound need their values |

Such a histogram is cached and follows updates like any other. A frequent text keeps the last bounds of each lane. Toward the shards a
range is a facet value, its lower bound, so the merge needed no new code. Effective prices are computed for every match, which was not timed.

## Groups

The page's values give the groups from their postings. Up to 8,192 documents are tested against the filter and the text, and ranked
together. Beyond that, all matches are found once, and each large group is ranked alone. Partitions answer in a second round.

**Wrong guess:** the first version built a bitmap for each value and segment. That was 54% of the feature's time, mostly for containers
with one ordinal each. Lists of ordinals took the search below from 1.85 to 1.76 times the plain one, in single runs.

## Cost

`time_shards --profile part-numbers --partitions 8 --parameters JSON` adds the parameters to every search of the reference mix, and
compares all responses. The compared runs ran together, on a machine with a load average above 100. Equal searches differed by up to
half between two processes, so these are rough. Microseconds of CPU are for the whole index, and then for 8 partitions.

| Documents | Plain search | With the feature | Ratio |
| --- | --- | --- | --- |
| 100,000 | `facets: ["price"]`: 122; 695 | Ten ranges: 124; 690 | 1.0; 1.0 |
| 2 million, three runs | The same: 427, 1,157, 535 | 385, 893, 501 | 0.8-0.9 |
| 100,000 | `distinct: "price"`: 148; 726 | `hitsPerGroup: 3`: 186; 1,085 | 1.3; 1.5 |
| 2 million | The same: 442; 1,370 | 780; 2,558 | **1.8; 1.9** |
| 2 million | `distinct: "brand"`: 481; 1,883 | 1,440; 4,933 | **3.0; 2.6** |

`hitsPerGroup` misses the target where groups are large, because an exact total must test each of their documents. In the profile of the fourth
row it is 55% of the search: postings take 29% of that, the filter and the live set 23%, sorting the ordinals 18%, ranking 11% and rendering 10%.

## Through HTTP, on 12 million documents

The method and the catalogs are those of the [search rules](search-rules.md#on-12-million-documents). Each cell has the ratios of the server's CPU time
in three rounds. Both sides drop the mix's other facets.

| Feature | Plain search | 100,000 offers | 12 million offers | Plain µs there |
| --- | --- | --- | --- | --- |
| Ten ranges | `facets: ["price"]` | 0.96, 0.98, 0.95 | 0.94, 0.93, 0.94 | 1,820-1,990 |
| The same | No facet | 1.17, 1.16, 1.20 | 2.34, 2.43, 2.63 | 720-840 |
| `hitsPerGroup: 3`, for a part's 1-11 offers | `distinct: "partId"` | 1.24, 1.33, 1.21 | 1.33, 1.36, 1.32 | 1,480-1,630 |
| The same, for each price | `distinct: "price"` | 1.29, 1.22, 1.25 | **3.13, 3.12, 3.42** | 960-1,160 |
| The same, for each brand | `distinct: "brand"` | **1.93, 1.89, 1.98** | **2.78, 2.79, 2.49** | 1,540-1,870 |

On 12 million parts, the first two rows were 0.96-0.99 and 1.19-1.73. Ranges and a part's offers meet the target, and groups of thousands of documents miss it.

For each row and index, 50-60 answers equalled a count or a grouping of all plain matches, of which there were under 50,000. The ranges of 242 filters with more
matches equalled a scan of the 12 million generated parts.

**A misleading first run** gave 1.05-1.08, 1.35-1.39 and 1.69-1.77 for the groups. It kept the mix's facets, which under `distinct` read every match, and had
`maxTotalHits` 100,000, so the plain searches took 4-8 ms.
