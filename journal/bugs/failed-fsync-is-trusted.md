# A failed fsync was trusted

**Found by** an independent tester of storage faults, with an emulated device that drops the pages of
a failed fsync, as Linux does.

**Symptom.** Fsyncs of the Raft log failed for 2 s on four of five nodes. After 10 s of healthy writes
all lost power. Four logs were corrupt, and succeeded tasks were gone.

**Cause.** Linux marks the pages of a failed fsync as clean and keeps them readable. The store reopened
its file from the page cache, where the failed commit looked complete, and later commits referred to
pages that never reached the device. The simulator's disk kept those writes for the next fsync, so it
could not show this.

**Fix.** Content that a failed fsync may have covered is written again before it counts as durable. A
process cannot know whether its predecessor had an error, so that includes the start.

| File | When it is written again |
| --- | --- |
| The Raft log and the task store | Whenever they are opened: at the start, and after any error |
| The payload journal | At the start |
| A payload from an earlier process | Before it is first confirmed |
| An index file from an earlier process that the committed checkpoint does not name | Before a checkpoint names it |
| A partial download from an earlier process | When it resumes |

Uploads, backup files, checkpoints and the version file were already discarded after an error. The
rewrite skips holes, so it needs no space, and unreadable pages, which are not in the page cache. The
simulator's disk now drops the unsynced writes of a failed fsync.

**Rejected.** Ending the process on an error does not help, because the page cache outlives it.
Replacing the store from memory needs twice its space, and does not cover a restart.

**Tests.** `power_loss_after_failed_syncs_keeps_every_log`,
`stores_of_an_earlier_process_are_durable_once_they_are_opened`,
`payloads_of_an_earlier_process_are_durable_once_they_are_confirmed` and
`a_transfer_rewrites_the_files_whose_sync_failed_in_an_earlier_process` in the simulator.

**Cost.** Each start writes both stores and the 16 MiB payload journal once, and each retry after an
error writes that store once. Not measured.
