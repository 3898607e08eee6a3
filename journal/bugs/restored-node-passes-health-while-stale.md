# A restored node passes `/health/fresh` while stale

**Found by** an independent model tester of the operator's tools.

**How it showed.** During the replay of 5,000 archived tasks, the check alternated between 200 and 503 while searches answered with `stale: true`.

**Cause.** From reading only: `stays_fresh_for` omits the `can_be_fresh` condition of `get_freshness`.

**Fix.** Open, not attempted.

**Test.** None.

**Cost.** None.

**Later.** The cause from reading was only half of it. In a repetition the check passed, and the next search waited 2 s and
was stale, although every published batch was confirmed. The lease was held because no staleness bound was observed for
a version that lacks the archived tasks. `/health/fresh` now needs both that bound and `can_be_fresh`. `is_fresh` keeps
its meaning, because a held lease still proves that the API keys are current. The tests are in `scenarios/health.rs`.
