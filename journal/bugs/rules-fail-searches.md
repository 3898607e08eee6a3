# Accepted search rules made searches fail

**Found by** an independent tester of the system's limits.

**How it showed.** On two million documents, ten weights or 120 hiding rules gave plain searches a 400 for their work. 2,000 actions with one id each made a faceted search hundreds of times slower. A pin or weight without `indexUid` gave every search of a partitioned index a 400.

**Cause.** The actions were expanded into each request's filter, evaluated anew and charged to the client, once for each round of the weights.

**Fix.**

- The hidden documents, and those that outweigh a round's lightest hit, are a `RuleSelection`. With over four conditions, it is evaluated once for each segment and cached. An entry names the layers of partial updates that it reflects, so a later or earlier version tests only the documents of the layers that differ. Fewer conditions are tested on the candidates, as before.
- The client pays for the plain query alone. The hits of `maxHits` differ between texts, so they are candidates of their own and no part of a cached selection.
- A pin or weight that names a partitioned index is refused when it is written. A search that still cannot apply one hides, and answers with `degraded`.
- A hiding action that its index cannot evaluate hides every document that it could select, with `degraded`. If that is any document, the search still gets the 400 that names the attribute, since the only safe answer would be empty.
- A swap is refused if an action without `indexUid` could evaluate less under either name.

Nodes of cluster version 4 cannot decode a selection, so until the upgrade ends, other shards get the expanded filter and charge it.

**Tests.** `many_actions_cost_no_budget_and_follow_updates`, `partitioned_index_hides_and_reports_omitted_actions` and `hiding_without_a_filterable_attribute_hides_all_that_it_could_select` in `tests/search`, and two of `search_rules` in `tests/api`.

**Cost.** The first search of a segment evaluates the selection on all its documents, and cannot be canceled meanwhile. Conditions on an effective price are never cached. Rules multiply the work of a request by their rounds, beyond its budget.

On a million documents, with `opt-level` 1 and a loaded machine, 16 text searches took this CPU time each, in one run:

| Rules | First time | Repeated, without the result cache |
| --- | --- | --- |
| None | 0.6 ms | Below 0.6 ms |
| Ten weights | 57 ms | 13-15 ms |
| The same, after 1,000 price updates | 18 ms | 14-19 ms |
| 900 hiding actions of three conditions | 5.6 ms | 1.9-2.5 ms |

Ten weights still take many rounds, which were not profiled.
