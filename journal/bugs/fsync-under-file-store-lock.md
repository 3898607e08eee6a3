# A file was synced under the lock of the file store

**Found by.** A model reviewer of 0.4.0.

**How it showed.** Only in the test below. A new file that replaces a damaged one, or an unopened one of an earlier process, is synced first. For
a large merge that takes seconds, in which no batch could add a file.

**Cause.** `register_file` held the store's mutex from its lookup to its rename.

**Fix.** It releases the mutex for the fsync, and repeats the lookup.

**Test.** `the_replacement_of_a_file_is_synced_without_the_lock_of_the_store`.
