# Three silent members stalled the searches of a large shard

**Found by** an independent model tester of recorded histories.

**How it showed.** While four of six members hung, 5-7% of the shard's searches waited 5 s and got 503, beside two idle members.

**Cause.** A read has at most three open attempts, so that one slow search does not occupy every node. Attempts at silent members counted too.

**Fix.** The limit applies only while some target says that it is working on the read. This also covers a node that forwards whole searches.

**Test.** `one_working_member_answers_beside_any_number_of_silent_ones`: the slowest read took 4.2 s without the fix.

**Cost.** If every member is too starved to answer a poll, a read reaches one more of them every 250 ms.
