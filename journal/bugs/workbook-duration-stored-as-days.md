# The duration `1:30` was stored as `0.0625`

**Found** by an independent model tester of supplier files.

**Cause.** A workbook cell under `[h]:mm` was written as its number of days.

**Fix.** It is `01:30:00`, like a time of day, with hours beyond 24.

**Test.** `a_duration_has_hours_minutes_and_seconds`.

**Cost.** `--map` can no longer read such a column as numbers.
