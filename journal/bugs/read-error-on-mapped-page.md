# A read error on a mapped index page ends the process

**Found by.** A model review of the manual: the promises say that searches continue under I/O errors,
and the runbook that the process ends.

**How it showed.** A node that reads a page of a truncated index file ends with SIGBUS. Its open requests
lose their connections. After its restart it repairs the file from a peer.

**Cause.** Index files are mapped, and Linux reports an unreadable page of a mapping only by that signal.

**Fix.** A signal handler counts the error, maps zeros over the page and resumes the thread. Each version carries the
count from before its checkpoint was loaded, and is void once the count has risen. That is checked after the work and
wherever a result leaves the engine: reads, sampled queries, batches, write sets, checkpoints and scrubs. Merges,
preparations and caches need no check, because their results belong to the void version. A panic or failed checksum
on the zeros becomes the same I/O error, so it deletes nothing and is no failed attempt at a batch.

The node then does what it did after its restart: it loads its checkpoint with new maps and replays the log. Reads are
forwarded meanwhile.

Two values outlive a version and needed a change. The shared compression dictionaries are now hashed and parsed from one
copy. A thread's ranking buffer kept the deferred candidates of a search that had panicked, and is now cleared.

**Rejected.** Reading with system calls replaces the whole read path. Marking only the file as damaged is not enough:
after a transient error it passes its verification, while a merge has already copied the zeros.

**Tests.** `node_survives_a_read_error_on_a_mapped_page` and
`a_transient_page_error_fails_every_operation_until_the_checkpoint_is_loaded_again`. In two runs of 110 s on
one and three processes, random index files were truncated for 250 ms under searches and writes. They had 140 reloads,
172,000 right answers, no wrong one and no exit.

**Cost.** Two memory fences for each read.

A preparation that meets the error also starts the reload, because feeds were otherwise refused until the next read or
scrub (`page_error_in_a_preparation_reloads_the_index`). A call that outlasts its session starts none, because its error
is about a state that is already replaced.
In `page_errors_of_an_ended_session_cause_no_further_reload`, 16 slow preparations cause one reload, and 16 without that check.

**Limit.** An unreadable page in the map of a scratch file, a backup file or a payload above 8 MiB still ends the process
(`an_unreadable_page_outside_the_index_files_ends_the_process`, and
`a_node_exits_on_an_unreadable_payload_page_and_recovers_at_its_restart`). The last two are hashed with system
calls before they are mapped, so the page must leave the cache and become unreadable after that.

The node recovers. In two runs on three processes, a follower's payload of 300,000 documents was truncated while it was
mapped. The follower ended with SIGBUS, the write was acknowledged, and about 1 s after its restart the follower counted all
documents in a local read. A scratch file has no name, so no restart meets it again; that was not run.

The handler above does not fit these maps. Zeros in place of a verified payload would become a task's outcome, a peer's
copy or a restored index, unless each of their readers also checked a flag. The exit is the safer result.
