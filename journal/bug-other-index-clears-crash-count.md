# A success in another index cleared a feed's crash count

**Found by.** An independent model tester of the write queue. A regression of `bug-kills-blame-payload.md`.

**How it showed.** One feed went to two indexes and exceeded a memory limit in one. The node was killed six times in
six attempts within 15 s, and never answered 413.

**Cause.** A successful preparation cleared the count of its payload, whatever the index and the operation.

**Fix.** The record lists the operations whose attempts have failed. A success removes only its own operation, and the
count is cleared when no other is left.

**Rejected.** A count for each operation: a client that retries with a new `version` or a new temporary index would never
be backed off.

**Test.** `preparation_for_another_index_keeps_the_crashes_of_its_payload`.

**Cost.** While a payload is backed off, it is also refused for the index in which it fits, as in the last release.

**Open.** Another model tester found that a success with another `version` counts as another operation, so a later request
can get 413, as in 0.2.0. No fix has been tried. `preparation_with_another_version_clears_the_crashes_of_its_payload` is
expected to fail.
