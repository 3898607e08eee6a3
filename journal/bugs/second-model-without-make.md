# `2015 golf gti` lacked the GTI's own parts

**Found by** an independent model tester of vehicle queries. Release 0.4.0 returned these parts, together with those of the Infiniti EX for `2012 civic ex`.

**Cause.** Without a make, a query named only one of two models. No probe returned a model's make, so the two queries had the same form.

**Fix.** If such a reading ignores another model, one more round asks for the makes of both. The other model of each shared make joins the condition.
Shards of 0.4.0 cannot decode that probe, so a coordinator sends it only from cluster version 5, and until then reads the query as before.

**Rejected.** Asking whether one part fits both models, which the old probes can. A wiper blade fits a Civic and an Infiniti.

**Tests.** `two_models_of_one_make_are_alternatives_without_the_make`, and `vehicle_model`.

**Cost.** Only a query with two models and no make pays. It first took one cached test for each make of the index and each of the models, and an independent model tester measured
0.2-0.6 s at 5,000 makes. Makes are now tested 64 at a time, and one by one only in a chunk with a match. At 5,000 makes, a new pair of models took 18-25 ms of CPU time instead of 160-221,
and a repeated one 2.4-4.0 instead of 11-12 (three alternating runs of ten queries, in-process, in the test profile). The time still grows with the number of makes.
`two_models_find_their_shared_make_among_many` covers the chunks.
