# A dotted key hid a late object from a filter that had deleted the document

**Found by** the seeded model `nested_writes_and_filters_give_the_result_of_version_order`, at seeds 1977, 3557 and 13548.

**Symptom.** A document had `p` at version 4 and `p.a.a` at 6, and a filter on `p.a` deleted it at 7. An object `p` at 5 that does not match was skipped, although the document exists in version order.

**Cause.** The floor counted the matched value as fixed since the last dotted key, which had set only a part of the object.

**Fix.** It is fixed since the last write of the path or of a parent. The late write now fails like others that change a matched value. So does a late parent that removes a matched dotted key.

**Test.** `dotted_keys::a_dotted_key_hides_no_late_object_from_a_filter_that_has_deleted_the_document`.

**Cost.** Those refusals.
