# Vehicles

## Problem

`2015 civic water pump` returned no hit, or a pump for a 2003 Civic and a 2015 Focus. InstantSearch sends no `fits.{...}`, so after Honda
its menu offered BMW models, and no facet listed years. 20 hits with 1,500 fitments each were megabytes. The goal for each feature is
1.5 times the nearest plain search on 12 million documents.

An earlier implementation missed it: year facets took 2.3-5 times as long and `matchedElements` 2.1 times. It also compared a range's
bounds one by one, so `year < 2015` matched an element from 2014 to 2012.

## Design

| Question | Chosen | Rejected |
| --- | --- | --- |
| One element | Rewrite the request into [element conditions](element-filters.md) when its index is opened. Nothing else knows of the setting | A case in facets, sorting, ranking and shards |
| Ranges | Nothing is stored. A filter tests both bounds of each distinct element | A column of all integers: the setting would reindex, and `yearTo: 9999` would add 8,000 values |
| Year facets | The bounds cut the integers into at most 128 pieces. Each distinct element has a mask, a document's masks are united, and one addition counts eight pieces. The anchors and cached totals of plain facets apply | Sorting and merging each document's intervals, which remains for more pieces, objects and `distinct` |
| Matched elements | The columns give the number of selected elements. Tests of the JSON leave a superset, which is exact if it is no larger | A second evaluator of filters on JSON |
| Values in the query | Probes of the live documents, whose answers add up over partitions. They are cached for each segment and follow the delete log | A dictionary of the index, which would show deleted values and other tenants' |
| Deletions | Refuse a filter that the setting would change | Following the setting. A versioned deletion's filter is kept as text, and evaluated under later settings |
| Hidden text | A token's `matchedElements` takes the whole array out of the text search | Reading each match to see which element has the word |

The contract makes an ordinary word a value whenever the query has a make. Then `2015 honda spark plug` would search for a Honda Spark
and find nothing. So the word also needs an element that has it with that make, and no other model in the query.

## Cost

[experiments/vehicles/measure.py](../experiments/vehicles/measure.py) sends pairs of searches through HTTP to one node without a result
cache, and reads the CPU time of its process. A part has 3 elements on average and up to 200, and a third of the titles name a vehicle.
The build had the `profiling` profile, and the machine a load of 85-110 on 32 cores, so a plain search's time varies threefold between runs. Each
cell has the lowest and the highest ratio of three rounds of 150-200 new requests, after one round that warms the caches.

| Search | Nearest plain search | 20,000 documents | 12 million | Plain µs there | First round there |
| --- | --- | --- | --- | --- | --- |
| Dotted make, model and year | Braces with both bounds | 0.99-1.03 | 0.95-1.12 | 3,280-3,847 | 1.05 |
| A vehicle in `q` | The other words, and those braces | 1.17-1.29 | 1.29-**1.59** | 2,024-2,680 | **2.74** |
| A text without a vehicle | `interpretQuery: false` | 0.94-1.11 | 1.08-1.15 | 320-368 | 0.94 |
| The makes of a year | Braces with both bounds | 0.96-1.03 | 0.95-1.05 | 1,095-1,261 | 1.00 |
| The years of all parts | The facet `fits.yearFrom` | 1.09-1.17 | 1.08-1.10 | 163-264 | **9.05** |
| The years of a text | The same | 0.94-1.09 | 1.20-1.35 | 437-1,884 | 1.30 |
| The years of a category and a price range | The same | 1.09-1.18 | 1.28-1.33 | 13,897-14,635 | 1.19 |
| The years of a make | The same | 0.98-1.01 | 1.01-1.19 | 1,171-1,376 | **2.60** |
| The years of a model | The same | 1.01-1.15 | 1.16-1.43 | 1,156-1,446 | **2.24** |
| The years of a model and a text | The same | 0.99-1.09 | 1.05-1.10 | 4,498-5,311 | 1.07 |
| `matchedElements` of a vehicle | Whole hits | 1.04-1.13 | 0.96-1.22 | 1,355-1,567 | 0.97 |
| `matchedElements` of a year | Whole hits | 1.26-1.32 | 1.11-1.14 | 414-645 | 0.78 |

The first rounds miss the goal. The years of all parts read every document once for each new segment, about 0.4 s in all, where a plain
facet reads the lengths of postings. The first query with a value counts its titles. The first years of a make or model read again each
document that has two such elements, which is the suspected cause there.

`matchedElements` on 3,000 parts with 1,500 elements each, where a plain response has 1.8-2.0 MB:

| Version | One vehicle (7 KB) | A year alone (258 KB) |
| --- | --- | --- |
| A key for each element that has a string of a selected one, or for all without such a string | 1.43-1.77 | 10.4-14.8 |
| Tests of strings and numbers in each element, and no keys if the counts agree | 1.88-2.31 | 2.97-3.47 |
| **The same, with one search of the whole array for the first strings** | 1.20-1.24 | **2.03-2.32** |

A year alone has no string to search for, so each of 30,000 elements gets two tests. Storing each element's position in its document
would remove them, and needs a new column format.

Not measured: partitioned indexes, searches beside updates, and an index without the setting against the previous build. Such an index
pays three checks for emptiness for each use of a query.

## Wrong guesses

- An element's key was to cost 400 ns. A page took about 2 µs for each element on that machine, and its profile is flat.
- A search for a string in each 60-byte element was to be nearly as fast as one in the whole array. It made the page slower than before.
- Element facets took a document to cost 24 postings whatever its length. The makes of a year took 60-80 ms on the long parts, with braces
  too. The cost now follows the mean length, so they read postings and cache their totals: 1.3-3.0 ms.
- The probes joined a value with the tenant's conditions as a request's filter is joined. With two braces in a token's filter, a value then
  had to satisfy both. Only the model test on 40 catalogs found it.
