# At the connection limit, new clients evicted each other

**Found by** an independent model tester of the operator's tools.

**How it showed.** With HTTPS, `--max-connections 640` and 620 idle connections, 281 of 300 new clients with a round trip
of 150 ms were reset during their handshake. The idle connections stayed open.

**Cause.** Every connection without an authorized request preceded every idle one, and was evicted after 100 ms.

**Fix.** Such a connection precedes the idle ones only after 10 s. Otherwise the least recently used connection is
evicted. A search that begins with an idle connection evicts none that may be in its handshake.

**Tests.** `connection_limit_evicts_idle_connections_before_new_ones`,
`an_unused_connection_precedes_an_older_idle_one_only_after_the_handshake_duration`.

**Cost.** A flood of silent connections now closes the older idle connections first, and their clients reconnect. If no
connection has been idle for 1 s and for longer than the oldest unused one, unused ones are still evicted after 100 ms,
so that such a flood cannot block new clients.
