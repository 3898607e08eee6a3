# A restored node passes `/health/fresh` while stale

**Found by** an independent model tester of the operator's tools.

**How it showed.** During the replay of 5,000 archived tasks, the check alternated between 200 and 503 while searches answered with `stale: true`.

**Cause.** From reading only: `stays_fresh_for` omits the `can_be_fresh` condition of `get_freshness`.

**Fix.** Open, not attempted.

**Test.** None.

**Cost.** None.
