# A late `POST` was skipped although it removed the key that a filter had matched

**Found by** the seeded model `price_updates_and_filters_give_the_result_of_version_order`, at seed 48097.

**How it showed.** A part had the top-level key `p.a` at version 2 and `"p": null` at 4 and 6, and a filter on `p.a` deleted it at 5. A `POST` with an object `p` at 1 was skipped. In version order `p.a` enters that object, `null` removes both, and the filter deletes nothing.

**Cause.** The floor counted the matched value as fixed since version 2.

**Fix.** A dotted key with a newer parent counts as changeable by every older write. Such a write is outdated if it [leaves the matched state](repeated-flat-column-below-filter.md), and fails its task otherwise. Seed 48808 showed the same for a key that a newer object has removed.

**Test.** `a_late_replacement_removes_a_matched_dotted_key_with_its_object`.

**Cost.** Those refusals.
