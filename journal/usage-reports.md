# Rate limits, query counts and refused writes

## Rate limits

One token ran 3,000 searches in 4 s. An allowance is one timestamp, the time at which it is full again, so a check is one
lookup and an idle allowance needs no memory. Keys and tokens without a limit take no lock.

- A token's allowance is named by a hash of its rules. With the token's own hash, a shop would get a new allowance at each login.
- A key's limit covers its tokens, because its holder can sign any number of them.
- A multi-search is one search, as in the benchmarks. Counting its queries would refuse a storefront page forever
  under a limit below its number of facets.
- Only the receiving node counts. Counting on a lease holder too would divide a shop's allowance by the number of nodes
  that forward to it. So a search goes uncounted if its receiver has no lease and does not know the key yet.

## Query counts

| Option | Verdict |
| --- | --- |
| Counts in the log | Exact and durable, but a write for each batch of searches |
| Count-min sketch with a heap | Overestimates, and a list of empty searches must not invent counts |
| Space-saving with a heap | Overestimates too, and updates a heap for each search |
| **Misra-Gries, dropping the lower half when full** | Chosen. One hash lookup for each search, never too high, and exact for small sites |

Seven of ten queries are distinct, so most searches insert an entry that the next purge drops. The tables live in memory, and a
restart loses that node's share.

## Cost

One client alternated 4,000 searches of each kind on an idle node with 11 million documents. The median round trip was 781 µs without query counts,
782 with them, and 784 with a rate limit too. All queries were distinct. Listing one node's counts took 2.3 ms. Contention between cores was not measured.

## The console

Its refreshes send `Lockstep-Analytics: false`. Dropping repeated entries on the server would have kept the search log
readable, but an open tab would still have led the query counts.

Hits disappeared on a slow link because one timeout covered a whole refresh of up to six sequential requests. It now covers each request.
