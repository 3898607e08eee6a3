# Two kills ended a node's early preparations for good

**Found** by an independent model tester of [early preparation](../early-preparation.md), before its release. After two kills during a step, the node
spent 23% of each later feed's CPU time before the last byte instead of 62%, and so was late with every feed.

**Cause.** The crashes in all steps counted under one key, which nothing cleared. At the limit, each successful step began a new backoff for the next.

**Fix.** A crash counts under the hash of the upload's first 64 KiB, and a finished preparation of the payload clears that count.

**Test.** `crashes_in_steps_count_only_for_their_payload_and_until_it_is_prepared` in the simulator.
