# HAProxy could not reach its own second pass

**Found by.** An independent model tester of the load balancer.

**How it showed.** With `maxconn 100` and 110 persistent clients, writes and new searches hung. With a Unix
socket or `accept-proxy` on `bind`, every write got 503 or 500. Release 0.4.0 had neither fault.

**Cause.** Every write needed a second connection to the client's destination address. At `maxconn` that
connection waited in the listen queue, behind first passes that never ended. A Unix socket has no such address,
and the second pass sends no PROXY header.

**Fix.** A request takes the second pass only if it needs it and can get it.

- The first write of a connection goes straight to a node, because HAProxy sends it an error reply anyway.
- On a Unix socket or with the PROXY protocol, each response closes the connection, so every request is a first one.
- At most about 32 second passes wait for admission. Further requests go straight to a node and close their
  connection. If no pass is admitted for 1 s, every response closes its connection.
- While no node holds a lease, requests go straight to `available_nodes`.

**Rejected.** A second listener with reserved connections. It needs a port or a path that is unique on the host
([load-balancer.md](../load-balancer.md)), and a frontend limit below the global one, which the file cannot know.

**Test.** `load_balancer::writes_are_answered_while_clients_hold_maxconn_connections` and
`a_unix_socket_and_the_proxy_protocol_accept_one_write_for_each_connection`.

**Cost.** No keep-alive on a Unix socket or with the PROXY protocol. With `maxconn 20` and 25 searching clients, a
write waited 1.0 s. If the other connections are idle, it waits for `timeout http-keep-alive`.
The CPU time of the new rules was not measured.

**Still open.** While 32 passes wait, a write on a reused connection gets no response if its node fails, as in
0.4.0. `writes_at_maxconn_get_500_when_their_node_fails` is expected to fail. With a `maxconn` of at most 32, writes
can still hold every connection.

Two designs were considered since, and neither was built. Answering 307 with `Connection: close` in place of the direct write is safe, but a client that follows no redirect gets no
202. Redispatching a failed write to an unreachable server would yield an error reply without a second pass, but only for a request that fits the buffer, and needs a fourth list of addresses.
