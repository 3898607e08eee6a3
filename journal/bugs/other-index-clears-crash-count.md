# A success in another index cleared a feed's crash count

**Found by.** An independent model tester of the write queue. A regression of `bugs/kills-blame-payload.md`.

**How it showed.** One feed went to two indexes and exceeded a memory limit in one. The node was killed six times in
six attempts within 15 s, and never answered 413.

**Cause.** A successful preparation cleared the count of its payload, whatever the index and the operation.

**Fix.** The record lists the operations whose attempts have failed. A success removes only its own operation, and the
count is cleared when no other is left.

**Rejected.** A count for each operation: a client that retries with a new `version` or a new temporary index would never
be backed off.

**Test.** `preparation_for_another_index_keeps_the_crashes_of_its_payload`.

**Cost.** While a payload is backed off, it is also refused for the index in which it fits, as in the last release.

## A success with another version

**Found by** another independent model tester. 0.2.0 has the bug too.

**How it showed.** After two kills, a feed got 413 although it had succeeded with another `version` between them.

**Cause.** The hash of an operation included its `version`.

**Fix.** The hash omits `version`.

**Test.** `preparation_with_another_version_clears_the_crashes_of_its_payload`.

**Cost.** A success with an old version, which skips the documents, clears the count too. The payload then gets two
more attempts.
