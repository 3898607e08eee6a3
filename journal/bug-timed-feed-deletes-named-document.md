# A feed without a version removed fields of a document that it named

**Found by** the model of `tests/engine/equivalence.rs` at seed 410, as a refusal that the manual does not list.

**Symptom.** A document had a time ahead of the cluster's clock, and a filtered `PUT` feed without a version named it. A late write that made the filter match was then dropped, with the document's older fields, or refused.

**Cause.** The document recorded the feed under the version of its row, which is above the stored one. The index records it under its `enqueuedAt`, so the lookup missed.

**Fix.** The document records the time of the feed.

**Test.** `floors::a_feed_without_a_version_names_a_document_that_is_ahead_of_the_clock`. **Cost.** None.
