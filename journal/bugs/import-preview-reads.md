# `import` compared rounded numbers and stale documents

**Found** by an independent tester of the clients and of supplier files, as leads. `--dry-run`
called a changed 18-digit integer unchanged, and a node without a lease answered the checks from its
old state.

**Cause.** Numbers were compared as floating-point values, and no read asked for a fresh answer.

**Fix.** Documents are compared as JSON text, and every request sends `Lockstep-Read: fresh`.

**Test.** `a_dry_run_compares_every_digit`, `the_checks_refuse_stale_reads`.

**Cost.** `--dry-run` fails without a lease holder.
