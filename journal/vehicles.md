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

