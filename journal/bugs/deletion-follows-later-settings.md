# A delayed deletion was registered after a later settings change

**Found by.** A model reviewer of the write order, as a lead. A directed simulator scenario confirmed it.

**How it showed.** A deletion of all documents arrived 60 ms before a settings change, and got the higher uid.
A deletion by filter takes the same path, and would run under the later settings.

**Cause.** The deletion reached the leader second and could not pass the settings change. A settings change blocks no
document write, so the deletion's inversion check ran at once, found no later task and ended.

**Fix.** The check waits while a settings change that may be later precedes the write. The write then passes it, or is refused.

**Test.** `delayed_deletion_does_not_follow_a_later_settings_change_that_it_cannot_pass`, which failed before the fix.

**Cost.** Such a deletion gets 503, even if it would have been ready first.
