# A foreign write gave wrong fresh answers after its verification, or through a hard link

**Found by.** An independent model tester of storage.

**How it showed.** Another program changed a column file and changed it back 12 ms later. The searches in
between were refused, but had filled the caches. A checkpoint found the file intact, and the same searches then
had wrong totals with `stale: false`. A write through a link in another directory was not noticed at all.

**Cause.** A passed verification was taken to mean that the bytes had never been wrong. The watch was on the
directory, and so on names.

**Fix.** The end of a modification counts as a page error, so the node loads its checkpoint again and replays.
Evicting the caches at the verification was rejected on paper. A read that spans the verification, the overlay
of a batch, a merge's output and the values that a reader decodes once would all have survived it.

Each file also has an inotify watch of its own, which ends before the file is reused. If the user's watches are
exhausted, the node compares change times, as it does without an inotify instance.

**Not covered.** Wrong bytes from a device cause no event ([mapped-pages.md](../mapped-pages.md)).
`foreign_writes::wrong_bytes_from_the_device_give_no_wrong_match` is expected to fail.

**Tests.** `foreign_writes::a_reverted_write_voids_the_running_read_and_its_cache_entries`,
`a_write_through_a_hard_link_fails_reads`, and `bulk::a_foreign_write_to_an_overlay_fails_reads_until_the_next_load`.
Tests that stood for device faults with plain writes or links now use a disk without write events.

**Cost.** A `touch` of an index file costs a load of the index instead of the verification of that file. A search
makes the same two system calls as before. One watch for each index file.
