# Unrelated kills made a feed get 413

**Found by** a model tester that killed followers during a feed. The causes come from the code: that run was not repeated.

**How it showed.** The feed got 413, with a message that blamed a lack of memory.

**Cause.** One voter that had ended twice during a payload's preparation decided the error, even if the majority was lost
only because another voter was unreachable. A successful preparation also kept the earlier count, so after two kills the
same bytes were refused for a minute after every success.

**Fix.** The answer is 413 only if the voters that report a failure leave no majority by themselves, and 503 otherwise.
A successful preparation clears the count.

**Test.** `crashes_of_a_minority_do_not_blame_the_payload` and
`successful_preparation_clears_the_earlier_crashes_of_its_payload`.

**Cost.** A payload that does exhaust memory gets 503 while voters are restarting, so its client may retry it more often.
Two kills of a majority during consecutive preparations still give 413: a node cannot tell who killed it.
