# An update with many keys took quadratic time

**Found by** an independent tester of extreme requests.

**Symptom.** A `PUT` with 32,000 keys in both letter cases ran for over 15 s.

**Cause.** For each new key that differed only in case from a stored one, the check parsed the whole update again to find the stored key.

**Fix.** It builds a set of the update's keys at the first such key. Outcomes are the same, so every cluster version uses it.

**Test.** `floors::an_update_with_many_keys_in_both_cases_takes_linear_time`. Its update of 30,000 pairs took 23.5 s without the fix.

**Cost.** One hash set, only for such updates. Not measured.
