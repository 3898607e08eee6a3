# A large task was registered although no majority had prepared it

**Found by.** A model reviewer of the commit history.

**How it showed.** Commit f88f9f8 deleted the scenario
`replicas_that_skip_a_preparation_do_not_make_its_majority`, which failed when it was restored. In
one stress run a replica applied a task without its preparation, in 8.9 s; that this was its cause
is a guess.

**Cause.** Once no lease holder was pending, replicas that had skipped the task counted toward its
majority, and nobody asked them again.

**Fix.** The leader asks a voter that skipped a large task again every 200 ms, and registers the
task when a majority has prepared it, or at `--preparation-timeout-ms`. A first attempt waited only
for voters that had not replied. It failed the scenario, in which all four followers skip at once
because their appliers report errors.

A second attempt also waited when no replica had prepared the task. Two scenarios showed that a
cluster whose appliers are all stalled then acknowledges no settings change, so it waits only if one has.

**Test.** The restored scenario, unchanged.

**Cost.** While only a minority can apply tasks, a large write or a settings change is acknowledged
only after the timeout, 300 s by default.
