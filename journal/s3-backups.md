# Backups in S3

## Problem

`backup` wrote only to a directory, so a backup was on a host that could be lost with the cluster. The directory code
relied on three things that a bucket lacks: file locks, renames, and a cheap read of each file to verify it.

## Where the bucket comes in

| Option | Verdict |
| --- | --- |
| Write a local directory, and mirror it | Needs a disk as large as the backup, and the pin would move before the copy is off the host |
| Implement the `Disk` interface on S3 | It has positioned writes, renames and memory maps, each of which would be an emulation |
| **A narrower `BackupStore` of records and files** | Chosen. The catalog, the fork checks and the timeline did not change |

The store's methods block, as the catalog's do, and `object_store` runs on its own four threads. A file is written on a
blocking thread behind a channel, so a slow upload does not stall the archive. Four files are copied at once, each with four
parts of 8 MiB in flight. A restore reads eight ranges ahead and hands them to the engine, without a scratch file.

`object_store` enables HTTP/2 in `reqwest` for the whole binary. The command line's client is now fixed to HTTP/1.1, so that
uploads through a load balancer with TLS behave as before.

## What a bucket changes

- **A write can arrive after its timeout.** The last archive file is replaced as it grows, so a delayed PUT could drop
  batches whose pin had already moved. Every record is therefore written with `If-Match` or `If-None-Match`. For the same
  reason the archive now keeps its open batches after a failed write, and repeats the same file.
- **Locks.** A lease with expiry times would compare two machines' clocks. The writer instead changes the object `lock` every 3 s,
  and another takes it after seeing it unchanged for 15 s. The cost is that wait after a crash.
- **Verification.** A directory's files are hashed again for each generation, which repairs a corrupt one. In a bucket that would
  download the whole backup daily, so the name and the size suffice. An object that is damaged in the bucket stays so until it
  is deleted, and only a restore notices. That was [a bug](bugs/s3-backup-reuses-damaged-object.md), and reused objects are now read.
- **Requests cost money.** `--follow` reads the newest generation and the owner twice a second, which would be
  about 860,000 requests a day (counted from the code). The writer holds the lock, so it caches records and listings.
- **Resumption.** `object_store` cannot list the parts of an upload, so `uploads/<hash>` records them with their hashes. The next
  run downloads the file from the node again, to verify the whole hash, and sends only the other parts.

## Timings

11 million documents gave a backup of 5.5 GB. The node, the command and SeaweedFS shared an idle 32-core machine, over loopback and with all data in
memory. The release build had no profile, and `--transfer-bytes-per-second` was lifted. Its default of 256 MiB/s would be the limit, at 20 s.

| Command | Time, s | CPU, s | Peak resident memory |
| --- | --- | --- | --- |
| `backup` to a directory | 6.0 | 14 | 57 MB |
| `backup` to S3, two runs | 10.2, 9.3 (540-590 MB/s) | 25, 24 | 315, 298 MB |
| Again, when merges had replaced 1.7 GB | 5.1 | 8 | 244 MB |
| `restore` from S3 | 16.6 | 19 | 5.4 GB, which includes the mapped index files. Its heap was not measured apart |

No real link was measured, so the effect of its round trip is unknown.

## Tests

`tests/faults/s3_backups.rs` runs SeaweedFS 4.18 behind a proxy that resets connections in mid-request. Amazon's service
itself, TLS and credentials from an instance role were not tried.
