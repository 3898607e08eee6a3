# One search with thousands of ranking rules exhausted a node's memory

**Found by.** An independent model tester of the API.

**How it showed.** With 9,999 custom ranking rules and a `limit` of 100,000, the heap passed 6,000 MiB.

**Cause.** A search holds one sort key for each hit and criterion. The work budget charged their sum.

**Fix.** Each key past a hit's 16th is charged, also in the later rounds of `distinct` and when a score
threshold with facets ranks every match. A request can have 2 million such keys.

**Test.** `work_budget::sort_keys_are_charged_for_each_hit_and_ranking_rule`.

**Cost.** With 32 criteria, a search past about 120,000 hits gets `400`. A score threshold with facets counts
every document as a hit. Nothing changes with up to 16 criteria.
