# The benchmark ended at an overtaken write

**Found by** the lead developer, in three of three recordings of the profile for optimized builds.

**How it showed.** On a saturated node, `lockstep-bench run` ended with 409 `write_overtaken` and printed no report.

**Cause.** The driver repeats a write after 429 and 5xx. An overtaken write got 503 or 500 in 0.4.0, and the driver took its new status for a permanent error.

**Fix.** It repeats that write as before, and the event log has the refusal. Its latency runs from the first attempt.

**Test.** `waiting_for_a_task_retries_only_transient_errors`, which shares the classification.
