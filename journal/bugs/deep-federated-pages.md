# A federated search of deep pages ran long before it was refused

**Found by.** A review of the run of extreme requests.

**How it showed.** 333 queries at offset 900,000 of a million documents used up to 21 core-seconds before
the refusal, and with a sort had no answer after 40 s.

**Cause.** Ranking was charged 100 ns for each hit and took 700 or more. Each query was charged only when
its turn came.

**Fix.** A federation whose charges for ranking exceed the budget is refused before any query runs. In any
multi-search, each query is also charged 900 ns for every hit that the previous one has ranked. A higher
charge in advance would have refused single deep pages, and selective queries with a large `limit`.

**Test.** `deep_pages_of_many_queries_are_refused_before_most_have_run`.

**Cost.** The same requests are refused within 0.1 s. A multi-search whose queries before the last one rank
over 2 million hits is now refused too.
