# Three simulator seeds register a write after a later one (open)

**Found by.** The simulator's check of every registration against arrival order, in seeds 5506, 8174 and 8300 of 0 to 9,999.

**How it shows.** "R3: write 116 follows the conflicting write 119, which arrived later".

**Cause.** Not traced, and no fix was tried. [Clock drift](bug-clock-rate-reorders-queue.md) is a known cause of this failure.

**Test.** `writes_are_registered_in_arrival_order_under_random_faults`, expected to fail. Any change of messages
shifts the seeds, so trace them first.
