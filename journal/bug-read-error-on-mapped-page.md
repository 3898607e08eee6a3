# A read error on a mapped index page ends the process

**Found by.** A model review of the manual: the promises say that searches continue under I/O errors,
and the runbook that the process ends.

**How it showed.** A node that reads a page of a truncated index file ends with SIGBUS. Its open requests
lose their connections. After its restart it repairs the file from a peer.

**Cause.** Index files are mapped, and Linux reports an unreadable page of a mapping only by that signal.

**Open.** Two designs were considered, and neither was built. A signal handler could map zeros over the
page and mark the file as damaged. Every search, merge and batch that is running would then continue on
wrong bytes, and each would have to discard its result, so one omission turns a crash into a wrong answer.
Reading with system calls replaces the whole read path of the engine.

**Test.** `read_routing::node_survives_a_read_error_on_a_mapped_page`, expected to fail.
