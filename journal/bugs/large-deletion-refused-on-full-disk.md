# A deletion of over 128 KiB could not use the disk's reserve

**Found by.** An independent model tester of the disk fixes.

**How it showed.** With 28 MiB of a 32 MiB reserve free, a deletion of 12,000 ids got
`no_space_left_on_device`.

**Cause.** A large body is staged before the leader sees its task, and staging did not know its type.

**Fix.** The announcement of an upload says whether it is a deletion, which leaves only a twelfth of
the reserve. An older node ignores the field, and no task's result depends on it.

**Rejected.** No limit at all. A large deletion could then take the space of its own log entry.

**Tests.** `large_deletion_may_use_the_reserve`.

**Cost.** One field in a message. Not measured.
