# Below an `OR`, conditions matched different elements, and a deletion removed other parts

**Found by** an independent model tester of vehicle filters.

**How it showed.** `(fits.make = Honda AND fits.year = 2015) OR universal = true` returned a part for a 2003 Honda and a 2015 Ford. A deletion by two vehicles joined with `OR` removed parts that a read with that filter did not select.

**Cause.** Reads joined only the top-level conditions on an array, and an `OR` whose operands were all on that array. The check of deletions counted top-level conditions, so such an `OR` was one.

**Fix.** `filter/elements/conjunctions.rs` joins the conditions of every `AND`. Where an `OR` mixes them with other attributes, as in `fits.make = Honda AND (fits.year = 2015 OR universal = true)`, it distributes the conjunction. From cluster version 5, a deletion or full feed fails if that same analysis finds a join at any depth.

Resolving the filter of a deletion instead was rejected. It also applies to later writes, when the setting may have changed.

**Tests.** `conjunctions` in `tests/search` compares 1,200 generated filters with a model in disjunctive normal form: in searches with tenants and hidden elements, in listings, and in deletions and feeds. The earlier model had the faulty rule.

**Cost.** A distributed filter is evaluated beside its undistributed operands, which select the elements for facets. Each mixed `OR` on one array doubles it, so about ten of them reach the limit of 30,000 conditions. Other filters resolve as before.
