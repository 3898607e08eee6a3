# A backup without its `api-keys` file restored revoked keys

**Found.** By the developer who made `restore` notice missing archive files.

**Cause.** The file holds the key changes after a generation. A backup of format version 1 has none,
so `restore` took its absence for "no change".

**Fix.** Every generation since format version 2 is written after that file, so `restore` refuses a
directory that has such a generation and lacks the file. A disaster recovery must stay possible:
`--allow-missing-api-keys` takes the keys of the newest generation, whichever one is restored.

**Test.** `restore_refuses_a_backup_without_its_api_keys`.

**Cost.** None.
