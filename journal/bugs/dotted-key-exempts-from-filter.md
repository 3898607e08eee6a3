# A late object exempted older writes from a negated filter

**Found by** the seeded model of `version_order.rs`, run with more dotted keys and with `null` parents.

**Symptom.** After a deletion by `supplier != 0` at version 6, `p.a` at 9 and the object `p` at 8, a write of `"supplier": 1` at 2 survived.

**Cause.** The late object made the past values of `p` unknown, by an interval that counted as a write at the lowest version. The document then seemed to have matched the filter already, without `supplier`, and only new matches are applied.

**Fix.** That interval is a gap, which has no writes.

**Test.** `dotted_keys::a_repeated_dotted_key_exempts_no_late_write_from_a_filter`.

**Cost.** None.
