# A query named a vehicle that no element has

**Found by** independent model testers of catalog files and of search features.

**Symptoms.**

- `2015 mini cooper water pump` became a Rover Mini Cooper of 2015, and `2015 ford es` a Ford ES. Both had no hit.
- `2012 civic ex brake pad` returned pads of the Infiniti EX. After one `yearTo: 9999`, the `6203` of `2012 civic bearing 6203` was a second year.
- `2025 civic water pump` found nothing for `yearFrom: 2022` without `yearTo`, unless some other element had a bound of 2025.

**Cause.** Each word was read by itself. The longest value won, two values of a field were joined by `OR`, and a number was a year if it lay
between any two stored bounds. Nothing checked the combination.

**Fix.** A query names a vehicle only if some visible element satisfies the whole reading. `elements/readings.rs` lists the sets of mentions
with one value for each field, and the first that an element satisfies is applied, together with other such readings of the same words.
A comparison with 0.4.0 showed that the first alone lost the Rover parts of `1997 mini cooper`. The fix uses only the probes that 0.4.0 answers.

A reading must account for the other mentions, or `2003 ford focus pump` would show pumps of any 2003 Ford, and `2003 jeep grand cherokee` those of a
Cherokee. A mention stays text only if it is an ordinary word, a second value of a named field, or the unfinished end of the query. Without
a reading the search requires every word, so a vehicle without parts still shows no part of another.

**Rejected.**

- Keeping `OR` for `2013 civic accord`. Its words have the same form as `2012 civic ex`.
- Reading every number as a year once a bound is open. `honda civic 6203` would lose its number.
- Extending the last word to all values that it starts. `2015 mazda cx-3` would return parts of the CX-30.

**Tests.** `vehicle_typing` types generated vehicles key by key, with tokens and on partitions, and checks each `appliedFilter` of random queries.
`vehicle_cases` has the reported queries, and `vehicle_model` the new rule.

**Cost.** A vehicle query asks one more cached probe, and so takes three rounds on a partitioned index instead of two. It takes a fourth
if its first reading fails. On 20,000 parts in the dev profile, three alternating runs of 600 queries on a loaded machine took 550-824 µs of CPU time
for each query before and 600-764 µs after, so the difference is below the noise. An index without `queryFields` runs no changed code.

An unfinished year or model needed [a further fix](unfinished-vehicle.md).

**Still open**, with a test that is expected to fail:

- An element with its own `year` and no bounds matches every year. `Expression::Range` needs a third path, which 0.4.0 shards cannot decode, so the
  fix needs a new variant from cluster version 5 on, and that path in `RangeBounds` for facets.
  A second range from `year` to `year` needs no new variant, and was rejected: a display text such as `"2010-2020"` beside the bounds would then match no year.
