# The replay of `restore-index` took quadratic time in small additions

**Found by** an independent model tester of the operator's tools.

**Symptom.** 5,000 archived one-document additions took 2.4 s of CPU time, and 40,000 took 88 to 338 s.

**Cause.** Each addition creates a segment, and each task copies the segment list. The replay applied
batches faster than the low-priority thread merged their segments.

**Fix.** The replay runs the pending merges after every 256 operations. The same archives take 0.8 s
and 5.8 s in a development build (one run, on a loaded machine). A node that replays its log has [its own limit](replay-accumulates-segments.md).

**Test.** `replay_of_small_additions_keeps_the_segment_count_bounded`.

**Cost.** The replay also waits for large merges that are due. Not measured.
