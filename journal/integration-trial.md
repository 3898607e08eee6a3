# Independent trials of changes, webhooks and vehicles

A model that wrote none of these features ran them through HTTP on debug builds, on a busy machine, with three nodes and with an index
partitioned over two shards of three. A Python model computed every expected answer.

| Trial | Three nodes | Two shards | Differences |
| --- | --- | --- | --- |
| `/changes`, 330 s: replacements, patches, deletions by id and filter, full feeds, failing tasks, swaps. Pages of 1 to 10,000 ids from random nodes | 1,513 tasks; 17 kills, pauses and wipes | 1,440 tasks; 19 faults | 0 |
| A webhook whose receiver fails one request in five, in the same runs | No task missing, 22 repeated | None missing, 25 repeated | Its secret is in no file |
| Vehicles, 150 s with updates: queries, menu filters, `matchedElements`, model and year facets, `facetRanges`, a tenant's token | 344 searches, and 202 with `hitsPerGroup` | 263 searches | 0 |

A first run of the changes trial reported 354 and 315 differences. The model was wrong: it took `bad id!` for an invalid id.

`2015 civ` is plain text until the model's name is complete, so the hits change abruptly while it is typed.
