# A feed without a version removed fields of a document that it named

**Found by** the model of `tests/engine/equivalence.rs` at seed 410, as a refusal that the manual does not list.

**Symptom.** A document had a time ahead of the cluster's clock, and a filtered `PUT` feed without a version named it. A late write that made the filter match was then dropped, with the document's older fields, or refused.

**Cause.** The document recorded the feed under the version of its row, which is above the stored one. The index records it under its `enqueuedAt`, so the lookup missed.

**Fix.** The document records the time of the feed.

**Test.** `floors::a_feed_without_a_version_names_a_document_that_is_ahead_of_the_clock`. **Cost.** None.

**Changes to the replay model.** Both concern a feed without a version, which takes its `enqueuedAt`. They were checked by reading them against "Versions" in `docs/documents.md`.

- `timed_feeds`. The model raised the version of a restarted document to that of the newest unfiltered `POST` feed. It now leaves out feeds without a version. The manual says that such a document "restarts from the value of its attribute", so the change follows it. The model still raises the version for a feed with a version, which the manual does not mention.
- `matching_ids`. The model logs such a feed once for each matching id, above its stored version, and once for the index at `enqueuedAt`. A matching id is now exempt from the second entry, like the other stored ids. Otherwise, in a document ahead of the clock, that entry removes the matched value first, the other entry no longer matches, and the newer fields survive. The manual says that a write without a version "always applies", "just above the stored version if that is higher".
