# An outdated update moves a dotted key

**Found by.** Seed 1901 of the replay model.

**How it showed.** A document had `size.width` after `version` instead of before it. All values were
right.

**Cause.** A late write of `size` removes the newer dotted keys and applies them again, which appends
them, even if a deletion has outdated that write.

**Fix.** None was tried.

**Test.** `equivalence::an_outdated_update_keeps_the_position_of_a_dotted_key` is expected to fail.
