# A flipped bit in an open store could abort the process

**Found by.** The simulator, with seed 21100. It had since stopped a process before it damaged a
store.

**How it showed.** redb panicked on a damaged page, and again in a destructor.

**Cause.** redb verifies its page checksums only when it opens a file.

**Fix.** The storage backend keeps a checksum of each page that it has read or written, and fails a
read that differs. The node then rewrites the file from memory. The simulator flips bits in open
stores again.

**Tests.** `flipped_bit_in_an_open_file_never_reaches_redb`.

**Cost.** One hash of each 4 KiB page that a commit writes, and a map entry for each page of both
files. Not measured.

**Second round.** Seeds 16, 1081 and 2433 of 3,000 then ended without a majority. The simulator had
counted a host as recovered while the flipped bit still lay in its log, and damaged more disks. The
host lost that log at its next start, so the run left the fault model. Such a host now counts as
damaged until it has restarted and recovered.

**Third round.** An independent model reviewer found that too lenient, since the scrub must repair an open
store. The damage now ends with the first scrub that reads the store after the flip. Test:
`corrupt_store_counts_as_repaired_after_one_scrub`.
