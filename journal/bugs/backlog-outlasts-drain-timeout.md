# At the connection limit, a shutdown exceeded `--drain-timeout-ms`

**Found by** an independent model tester of request histories.

**How it showed.** With every connection busy and 1,500 silent clients in the listen backlog, a node with a
timeout of 1 s exited after 26.1 s. 0.2.0 has it too.

**Cause.** The timeout began once the backlog was empty, and a node refuses only 64 silent clients a second.

**Fix.** One deadline covers the backlog, the idle connections and the open requests.

**Test.** `silent_clients_in_the_backlog_do_not_extend_the_drain_timeout`.

**Cost.** A connection that is still in the backlog at the deadline is reset. None of its bytes has been read.
