# Large reads of one key blocked other keys and deletions

**Found by.** An independent model tester of the search fixes.

**How it showed.** Behind 44 slow multi-searches of 0.9 MB, another key's search of 73 KB took 15-21 s.
A deletion by a filter of that size waited until a later write had passed it, and got 503.

**Cause.** The parse budget was one FIFO semaphore without shares or a timeout, and a read holds its
permits while it executes.

**Fix.** Tokens and keys, the master key included, have shares of the parse budget. A large read waits 5
s in total for that budget and for admission. Deletions have their own permits, which are held only
while parsing.

**Test.**
`parse_budget::tests::large_reads_of_one_sender_time_out_and_block_no_other_sender_or_deletion`.

**Cost.** One key executes 3 MB of large reads at once instead of 4 MB, and gets 503 where it waited
over 5 s. Parsed deletions can take another eighth of the budget's limit.
