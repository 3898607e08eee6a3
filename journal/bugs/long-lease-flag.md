# A node with a long `--read-lease-ms` refused searches after the majority was lost

**Found by.** An independent model tester of recorded histories.

**How it showed.** With 20,000 ms on one follower, 16 of 60 searches waited 5 s and got 503.

**Cause.** The node trusted the leader's last list of lease holders for half of its own flag, and a
read gives up after 5 s.

**Fix.** The list is trusted for at most 2.5 s.

**Test.** The scenario `node_with_a_long_lease_flag_answers_stale_without_a_majority`.

**Cost.** None.
