# A receiver's 413 stopped its webhook for good

**Found by** a model that read the delivery loop.

**Cause.** A request had a whole batch, of any size, and every retry had at least the same tasks.

**Fix.** A body has at most 64 KiB, or one task. After a 413 the next one has half the bytes, and a single task loses its `details`.
Each delivery starts from the full size again, so a receiver that was misconfigured for a while loses nothing afterward.

**Test.** `receiver_with_a_small_body_limit_gets_every_task`.

**Cost.** A batch above 64 KiB takes several requests.
