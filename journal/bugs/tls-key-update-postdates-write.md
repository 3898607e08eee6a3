# A TLS key update let an old write revert a later one

**Found by** an independent model tester of recorded histories.

**How it showed.** Over HTTPS, a price change waited in a node that was paused for 1 s. A later change succeeded on the leader. The first
client then sent a TLS 1.3 key update, and its write got the higher uid, in 5 of 5 trials.

**Cause.** The kernel gives only the time of a connection's last byte. A node distrusts that time if bytes follow the request, and
looked for them only in the plaintext.

**Fix.** The TLS layer gets one record at a time, and any ciphertext behind the last plaintext counts as a later byte.

The first attempt changed nothing: `poll_read` of tokio-rustls reads on after it has plaintext, so the key update was consumed before
the request was reported. Its test passed anyway, because the key update followed the later write so closely that the write was in
doubt for another reason. The tester's script showed both. Distrusting the kernel's time on every TLS connection would have been
simpler, but dates every large feed early, and so refuses some.

**Test.** `tls_key_update_does_not_postdate_a_write_in_a_paused_node`.

**Cost.** A request over HTTPS takes three `recvfrom` calls: header, body, and one that finds nothing. That was not timed.
