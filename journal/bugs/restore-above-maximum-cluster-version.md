# `restore --max-cluster-version 2` accepted a backup of version 3

**Found by.** A model review of the operator's commands, and reproduced on real processes.

**How it showed.** `restore` exited with 0, and `serve` with the same flags then refused to start. `cluster recover` also
exited with 0.

**Cause.** Only a starting node compared the state's cluster version with its own maximum.

**Fix.** Both commands make that comparison before they found the new cluster, and fail with the same message.

**Test.** `restore_and_recovery_refuse_a_state_above_the_maximum_cluster_version`, which failed without the fix. It also
repeats each command without the flag.

**Cost.** None.
