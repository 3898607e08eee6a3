# A master key or cluster secret of one character was accepted

**Found by.** An independent model tester of the guards and limits.

**How it showed.** A node on a public address started with either.

**Cause.** Only an empty secret was refused.

**Fix.** A node that listens beyond loopback needs 16 bytes, as Meilisearch does in production. A
previous secret may be shorter, so that it can be rotated out.

**Test.** `commands::unsafe_or_inconsistent_flags_are_refused`.

**Cost.** A cluster with a shorter secret must rotate it during the upgrade.
