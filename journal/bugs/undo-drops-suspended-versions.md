# An undo dropped the versions of an index whose `versionAttribute` was removed

**Found.** An independent tester of the operator's tools took a backup while the setting was removed,
set it again, and undid an unrelated task. An old feed then restored a deleted part and reverted a
price.

**Cause.** Since cluster version 3, versions outlast the removal of the setting. Their export still
yielded nothing without it.

**Fix.** The command exports them under the attribute that they belong to. It sets that attribute on
the copy, uploads the versions, and removes it again.

**Test.** `undo_keeps_the_versions_of_a_removed_version_attribute`.

**Cost.** Two more settings tasks for such an index. Not measured.
