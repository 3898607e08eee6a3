# An outdated update moves a dotted key

**Found by.** Seed 1901 of the replay model.

**How it showed.** A document had `size.width` after `version` instead of before it. All values were
right.

**Cause.** A late row with `size` absorbed the newer `size.width`. A newer filter then deleted that row, and the key was
appended again.

**Fix.** After such a deletion the keys return to their order before the update.

**Test.** `equivalence::keys_have_the_order_of_the_model_in_seed_1901`.

**Cost.** A late update below a filter lists the keys of a document that has dotted ones. Not measured.
