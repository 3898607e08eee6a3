# A delayed large write and a later settings change waited for each other

**Found by.** A model review of the write queue's waits. A directed simulator scenario confirmed it.

**How it showed.** A delayed deletion by filter of 8 MiB could not pass a settings change that was still being staged.
The deletion was not decided within 60 s. A full feed of that size takes the same path.

**Cause.** The write's inversion check [waits for the settings change](deletion-follows-later-settings.md). The write
was prepared meanwhile, and so owned the index, which the settings change needs for its own preparation.

**Fix.** A write is not prepared before its inversion check has started.

**Test.** `delayed_large_write_does_not_deadlock_with_a_later_settings_change`, which failed before the fix.

**Cost.** The preparation of such a write no longer overlaps its wait for the settings change.
