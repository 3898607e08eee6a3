# A late reservation blocked its index until the leader changed

**Found by.** The simulator, with one seed of 4,000. Four writes to an index were still undecided 90 s after
all faults had ended.

**Cause.** A reservation that reaches the leader over 200 ms late must be listed and then confirmed. Its write
arrived before the listing and was not measured as late, which cleared `is_slow`. So it was never listed,
never confirmed, and had no timeout. Every later write to the index waited behind it.

**Fix.** A write that needs that confirmation is always listed.

**Test.** `prompt_write_that_completes_a_late_reservation_is_listed`.

**Cost.** None.
