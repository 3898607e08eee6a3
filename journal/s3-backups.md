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
  is deleted, and only a restore notices.
- **Requests cost money.** `--follow` reads the newest generation and the owner twice a second, which would be
  about 860,000 requests a day (counted from the code). The writer holds the lock, so it caches records and listings.
- **Resumption.** `object_store` cannot list the parts of an upload, so `uploads/<hash>` records them with their hashes. The next
  run downloads the file from the node again, to verify the whole hash, and sends only the other parts.

## Tests

`tests/faults/s3_backups.rs` runs SeaweedFS 4.18 behind a proxy that resets connections in mid-request. Amazon's service
itself, TLS and credentials from an instance role were not tried.
