# A backup missed key revocations after a fork

**Found by** an independent model tester of the operator's tools.

**How it showed.** A fork lost two key creations and no task. `backup --follow` continued, and ignored a later key
deletion. After `restore`, the deleted key could search.

**Cause.** A directory takes only keys with a higher revision, and a fork reuses revisions. Fork detection compared only
tasks and batches.

**Fix.** `backup` fails, as for any other fork, if the cluster's revision is below the directory's although its state is
newer, or is equal with other keys. A higher revision replaces the keys, as before. Each archive page has the request
id of the last key change, so a follower also notices a reused revision.

The directory does not record this fork: it has lost no task, so `restore-index` can still use it.

**Tests.** `backup_refuses_a_cluster_with_a_lower_key_revision`,
`backup_refuses_a_cluster_that_has_reused_its_key_revision`.

**Cost.** Two optional fields, and one read of the file `api-keys` for each page. After such a fork the backup needs a
new directory, which the runbook already prescribes.
