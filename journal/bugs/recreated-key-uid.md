# A reused key uid authorizes the deleted key's queued write

- **Found by:** an independent model tester of the clients and authorization.
- **Symptom:** a key is deleted while its write is queued, and a search key is created with the same uid. The write is registered.
- **Cause:** `RegisterTask` and `UpdateApiKey` name their key by uid only. The record of a `restore-task` names no key.
- **Fix:** both entries carry an `ApiKeyIdentity`, which the state machine checks from cluster version 3.
- **Test:** `recreated_uid_does_not_authorize_a_queued_write_of_the_deleted_key`,
  `recreated_uid_authorizes_no_entry_of_the_deleted_key_from_version_3`.
- **Cost:** a uid and a timestamp in each entry that has an API key.
- **Second fix:** an independent model tester confirmed that the bug remained in cluster version 2, whose entries must
  have the same result on nodes of 0.2.0. There the leader now compares the identity before it proposes an entry, and
  gives a deleted key the empty uid, which both releases reject. Test:
  `recreated_uid_authorizes_no_queued_write_in_cluster_version_2`. It costs one read lock for each group of entries.
- **Limit:** a node of 0.2.0 neither sends nor checks the identity, so a write that it receives or proposes still has
  that release's bug.
- **Open:** a leader of 0.2.0 decides alone what it proposes, and a newer follower that rejected the entry would diverge
  from the nodes that accept it. So no change in this release can fix that leader. The bug ends with the upgrade.
  `recreated_uid_authorizes_no_write_queued_by_release_0_2` omits the identity as 0.2.0 does, and is expected to fail.
