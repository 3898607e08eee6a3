# `restore-index` refused settings that the index already had

**Found.** An independent tester suspected it for a migrated index with an empty synonym key. A test
reproduced it without a migration, by removing a synonym's word from `dictionary`.

**Cause.** The command uploaded the settings through the public route, which refuses a synonym
without a word.

**Fix.** It uses `/cluster/restore-settings`, which omits that check.

**Tried.** Dropping such synonyms was rejected, because a later change of `dictionary` would need
them.

**Test.** `undo_keeps_a_synonym_that_an_update_would_refuse`.

**Cost.** One internal route.
