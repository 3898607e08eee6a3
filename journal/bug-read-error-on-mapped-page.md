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

**Cost.** Two memory fences for each read. Maps of payloads, scratch files and backups have no such check, so an
unreadable page of theirs still ends the process.

A preparation that meets the error also starts the reload, because feeds were otherwise refused until the next read or
scrub (`page_error_in_a_preparation_reloads_the_index`). A call that outlasts its session starts none, because its error
is about a state that is already replaced. That check comes from reading the code and has no test.
