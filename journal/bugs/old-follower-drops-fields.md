# The follower of 0.2.0 dropped fields of version 3

**Found by** an independent model tester of the operator's tools.

**How it showed.** A 0.2.0 `backup --follow` outlived a rolling upgrade, and failed with `unknown variant
StoredNdjson` at the first `restore-index`. Until then it archived task deletions without their tasks.

**Cause.** The client decodes and encodes each batch, which drops unknown fields. A restore needs three of them:
`deleted_task_uids`, and `summary` and `has_failed` of a deleted task. Only the leader's ordering of new writes reads
`arrived_at` and `changes_version_attribute`.

**Fix.** The client sends its version in a header, which old nodes ignore. A node refuses a page that the client
would truncate, with an error that names the remedy. The pin retains that page for the new binary. Refusing every
old client at version 3 would also stop backups that are whole.

**Test.** `archive_refuses_an_old_client_only_from_a_batch_that_it_would_truncate`.

**Cost.** The old follower also stops at the first task deletion.
