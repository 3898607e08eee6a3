# A bad sector in a retained payload crashed a node after every start

**Found by.** An independent model tester of storage.

**How it showed.** With one unreadable sector in a payload of 10 MB, a follower ended with SIGBUS
after each start. A smaller unreadable payload was never repaired.

**Cause.** Payloads above 8 MiB were hashed through a map, and a read error ended the repair.

**Fix.** Verification reads with system calls. After a read error the node downloads a peer's copy
and renames it over the file. It does not delete the file first, because the error may be on every
node and may end.

**Tests.** `unreadable_payload_stays_until_a_copy_replaces_it`.

**Cost.** One more copy in memory of each large payload while it is hashed. Not measured.
