# A node without the indexes checked writes against its empty version

**Found by** an independent model tester of the operator's tools, with three scripts and no fault.

**How it showed.** Through an idle spare, a key with `priceLists` overwrote and deleted the prices of other shops, and a key
that excludes `versionAttribute` uploaded documents. The spare stored a CSV row of totals, refused a valid synonym, and accepted a
split that separated a catalog from its price index. A voter with a replaced disk did the same until it had its snapshot.

**Cause.** Seven checks read `engine.get_version()` of the receiving node, and took a missing index for one that does not exist:
price indexes, excluded attributes, the primary key of a CSV upload, settings, search rules, swaps and splits. The wait for
unapplied settings saw only retained tasks, so it noticed nothing once those were released.

**Rule.** A write is checked against the cluster's current index metadata, whichever node receives it.

**Fix.** All seven use `MetadataLookup` (`index_metadata.rs` in `lockstep-http`). A lease holder uses its own version. Any other node
passes a read barrier, and derives from the task state how many tasks the metadata must reflect. If its own version has fewer, it
asks the members for the primary keys and settings of the indexes in question, and runs the same check on those. Checks of
permissions and of splits also wait for the registered changes of settings. If no member has the metadata within
`--write-timeout-ms`, the write gets 503. One with an `Idempotency-Key` gets 500 `write_outcome_unknown` for any failed lookup, because
its first attempt may be registered. An independent model tester had shown that the earlier check of excluded attributes denied that.

**Tests.** `spare_writes.rs` in `tests/faults`.

**Cost.** JSON and NDJSON writes of keys without exclusions run no new code. A CSV upload, or a change of settings or rules, reads the
lease once more on a lease holder, and takes up to two more round trips elsewhere. Every write of a key with `priceLists` now passes a
read barrier, as those of a key with `excludeAttributes` did. Members of release 0.4.0 do not serve metadata, so an upgraded idle
spare answers these writes with 503 until one member with indexes is upgraded too.

Median milliseconds until the 202 of one row, in three alternating runs of a development build on a busy machine:

| Write | Before | After |
| --- | --- | --- |
| JSON, on a follower | 6.2, 8.1, 7.4 | 6.4, 9.0, 7.3 |
| CSV, on a follower | 6.0, 7.9, 7.2 | 6.7, 9.1, 7.6 |
| JSON with a key that has `priceLists` | 6.4, 7.8, 7.4 | 7.2, 9.6, 8.4 |
| CSV, on an idle spare | 6.4, 7.8, 7.3 | 9.9, 12.9, 11.2 |

**Rejected.** Refusing such writes on a spare breaks its promise to accept writes. Sending the check to a member, instead of
fetching the metadata, needs a message for each kind of check.
