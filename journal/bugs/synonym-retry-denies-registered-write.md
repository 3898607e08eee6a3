# A retry of a registered synonym change got "not registered"

**Found by** an independent model tester of recent fixes. 0.2.0 answers 400, which is also wrong.

**How it showed.** In cluster version 2, a stale node without a majority answered `no_quorum` to a retry with the
`Idempotency-Key` of a succeeded task.

**Cause.** The synonym check reports a missing majority as a validation error. `submit_task` returned that before
converting `no_quorum` to `write_outcome_unknown` for requests with a key.

**Fix.** Validation errors pass through the same conversion.

**Test.** `retry_of_a_synonym_change_has_an_unknown_outcome_without_a_majority`.

**Cost.** None.
