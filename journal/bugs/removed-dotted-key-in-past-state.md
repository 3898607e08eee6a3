# A late filter read a dotted key that an object had removed

**Found by** the seeded model `price_updates_and_filters_give_the_result_of_version_order`, at seed 12399.

**How it showed.** A part had the top-level key `p.b` at versions 2 and 7, and `"p": null` at 5. A late object `p` at 3 removed the first value. A deletion by that value at 6 still removed the part's older fields.

**Cause.** The replay discarded the past values of `p`, but not those of `p.b`. Within one payload, a removed key also regained its past values when a later row created it again.

**Fix.** The undone dotted keys below a changed parent lose their past values, and a new field starts without any. Seed 54301 showed the same for the dotted key of a late `POST` below an object.

**Test.** `a_late_filter_reads_no_dotted_key_that_an_object_has_removed`.

**Cost.** A late filter that needs the discarded values fails its task.
