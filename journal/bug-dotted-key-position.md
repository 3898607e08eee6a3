# An outdated update moves a dotted key

**Found by.** Seed 1901 of the replay model.

**How it showed.** A document had `size.width` after `version` instead of before it. All values were
right.

**Cause.** Not established. One `PUT` has a row with `size.width`, and then an outdated row with `size`.
`revert_dotted_writes` is suspected: it removes newer dotted keys, which are then appended again.

**Fix.** None was tried. Three attempts to reduce the seed to a few tasks did not show the difference.

**Test.** `equivalence::keys_have_the_order_of_the_model_in_seed_1901` is expected to fail.
