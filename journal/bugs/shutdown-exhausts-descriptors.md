# A stopping node exhausted its file descriptors

**Found by** an independent model tester of the write order.

**How it showed.** With a limit of 1,024 files and 1,500 clients, about 900 got no response after SIGTERM, and storage
logged "Too many open files".

**Cause.** The node [accepted its whole backlog](shutdown-resets-connection.md) before it applied the connection
limit, and stopped at the first error.

**Fix.** It accepts one connection at a time under that limit, and continues after an error.

**Test.** `shutdown_leaves_a_connection_in_the_backlog_until_it_is_requested`.

**Cost.** At the connection limit, the listener stays open until the backlog is empty or 4,096 connections are accepted.

About 440 of those clients still get no response, as they do without SIGTERM: at the connection limit, a node evicts a
connection that has sent no complete request head for 100 ms. With complete heads, all 1,500 get 200 or 429.
