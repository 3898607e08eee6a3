# The early preparation of short rows exceeded the memory budget

**Found** by an independent model tester of [early preparation](../early-preparation.md), before its release. With a budget of 512 MiB, a price file of
1.9 million rows arrived while an equal one was being prepared. The node peaked at 1.4 GB instead of 1.0.

**Cause.** Both preparations reserved 2 bytes for each byte of input, while rows of 19 bytes take about 30. So the budget seemed to have room.

**Fix.** Every preparation also records 512 bytes for each row, if that is more. A step runs only while these estimates together fit the budget. They refuse
no other work, because a price list that only patches documents takes a third of its estimate.

**Test.** `short_rows_are_not_prepared_early_beyond_the_memory_budget` in the engine's tests.
