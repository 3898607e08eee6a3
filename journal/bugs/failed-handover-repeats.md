# A handover that failed was repeated every four seconds

**Found by** a random run of the simulator.

**Symptom.** One of five voters had a link only to a voter with a slow disk. The other three were
healthy, elected a new leader every four seconds, and acknowledged no write for 90 s.

**Cause.** Each leader handed over to the slow voter, which had links to more members. That voter synced
its vote too late, so a healthy one was elected, and did the same.

**Fix.** After a handover for links or distance has cost an election and failed, that node starts no other
for 30 s, doubling up to 10 minutes. Handovers of a leader that cannot work are not delayed.

**Test.** `failed_handover_is_not_repeated_at_once`.

**Cost.** A member without a link to the leader can stay without a lease for that delay.
