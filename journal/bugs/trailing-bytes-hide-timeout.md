# Bytes after a body hid that its client had gone

**Found** by an independent tester with a history checker. Clients sent a CRLF or a pipelined request after
a price change to a cut-off follower, and timed out. 6 of 6 such writes were registered later, and reverted
a newer price.

**Cause.** The socket was checked once. After that only hyper reported a disconnection, and it does not
look for the end of the stream while its buffer holds bytes.

**Fix.** That of [the quickly abandoned write](quickly-abandoned-write.md): each attempt asks the kernel
for the state of the connection, and the leader waits for an attempt that follows the write's positioning.

**Test.** `abandoned_write_with_trailing_bytes_is_not_registered`. It sends no later write, so the refusal
of inversions cannot make it pass.

**Cost.** One system call for each attempt. Not measured.
