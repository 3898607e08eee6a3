# `2015 golf gti` lacked the GTI's own parts

**Found by** an independent model tester of vehicle queries. Release 0.4.0 returned these parts, together with those of the Infiniti EX for `2012 civic ex`.

**Cause.** Without a make, a query named only one of two models. No probe returned a model's make, so the two queries had the same form.

**Fix.** If such a reading ignores another model, one more round asks for the makes of both. The other model of each shared make joins the condition.
Shards of 0.4.0 cannot decode that probe, so a coordinator sends it only from cluster version 5, and until then reads the query as before.

**Rejected.** Asking whether one part fits both models, which the old probes can. A wiper blade fits a Civic and an Infiniti.

**Tests.** `two_models_of_one_make_are_alternatives_without_the_make`, and `vehicle_model`.

**Cost.** One cached test for each make of the index and each of the models, only for a query with two models and no make. It was not timed.
