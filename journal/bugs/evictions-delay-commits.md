# With slow fsyncs, commits fell behind while a member was absent

**Found by.** An open lead of the disk fixes, reproduced on real processes.

**How it showed.** Three nodes took 67 small writes a second on disks that complete one fsync in 40 ms,
one at a time. 8 s after a follower was killed, writes took 6 to 9 s instead of 0.45 s, and
the cluster acknowledged 6 a second. That lasted until 25 s after the follower's return. The last release
showed it too.

**Cause.** The payloads that the absent member needs move from the journal to files after 10 s. Each
move takes two fsyncs, and 32 ran at once, so every fsync of the log queued behind 32 others.

**Fix.** While less than half of the journal is in use, one payload moves at a time. In one run of the same
load, writes took 0.7 s at the median and at most 1.1 s, at 55 or more a second.

**Test.** `retained_payloads_leave_the_journal_one_at_a_time`.

**Cost and limit.** Payloads stay longer in the journal. If an absence outlasts its room, the disk must
again create a file for each write, which bounds the rate of writes.

## After a restart

**Found by** a fixer's measurement. With one of three members down and 10 ms fsyncs, writes fell from about 115 to
0-13 a second, 10 s after a restart of the other two.

**Cause.** A restart loads every record of the journal, also those that had already moved, and all are due at once.
The journal was then over half full, which lifted the limit of one move at a time.

**Fix.** The limit always holds. A full journal only makes each new write create its own file, so the queue of the disk
grows no longer than that of the clients. The same load kept 37 or more writes a second (one run, two restarts).

**Test.** `retained_payloads_leave_a_nearly_full_journal_one_at_a_time`.

**Cost.** During an absence, a disk with parallel fsyncs fills the journal sooner. Not measured.
