# Parsed filters exceeded the memory budget

**Found by.** A model tester of the guards and limits, as a lead that a model developer reproduced.

**How it showed.** Peak memory of one node on 32 cores, with the default budget of 3 GiB and one tenant
token. Each figure is one run, of a release build before and a development build after.

| Requests at once | Before | After |
| --- | --- | --- |
| 40 searches with an element filter of 1 MB | 6.2 GiB | 0.9 GiB |
| 40 multi-searches with 16 element filters of 64 KB | 5.7 GiB | 0.9 GiB |
| 40 searches with an `IN` list of 1 MB | 1.6 GiB | 0.5 GiB |
| 3 multi-searches of 1,000 queries, with 10,000 ids in the token's filter | 5.1 GiB | 0.1 GiB |

**Cause.** A parsed filter has up to 200 times the size of its text, and every thread could hold one.
A multi-search also parsed and copied its token's filter for each query.

**Fix.** Requests above 64 KiB wait for a share of a quarter of the budget's limit before they are
parsed or executed. The queries of a multi-search share one parsed filter for each rule of the token.
Counting conditions while parsing was rejected on paper: it bounds only the first row.

**Test.** `extreme_requests::large_filters_are_parsed_a_few_at_a_time`,
`large_deletion_filters_are_parsed_a_few_at_a_time` and
`the_queries_of_a_multi_search_share_the_filter_of_their_token`.

**Cost.** By default about 4 MB of large reads execute at once, and the others wait
([bugs/large-reads-block-other-keys.md](large-reads-block-other-keys.md)).
An independent model tester sent 60 searches with filters of 0.84 MB at once, at a load average of about 150. Ten got 503
in both runs. Release 0.2.0 answered all in 0.9 s.
At a load average of about 75, with default flags and three alternating runs each, both builds answered all 60:
0.2.0 in 0.61-0.69 s, and d2dd28f in 1.47-1.63 s. The 503 is the 5 s limit of a waiting search.
