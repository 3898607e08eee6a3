# What the load balancer retries

Three faults of `deploy/haproxy.cfg` came from assumptions about HAProxy 2.6 and the SDKs.

## A write that gets 502

The Go SDK repeats a request after 502, 503 and 504, without an idempotency key. HAProxy answers 502 when a
node dies with the request, so a committed price change was applied again after a later one.

The rule is that of the nodes: 503 means "never registered", and 500 means "unknown". HAProxy's own 503 already
follows it, because it needs a failed connection attempt. Its 502 and 504 now become 500 for a write, with a
JSON error. `http-error` is per proxy and not per request, so the body takes its code from a variable.

## A search above the buffer

HAProxy retries only a request that fits one buffer, 16 KiB by default. A filter with 5,000 shops has 29 KB.

The first attempt was a buffer for the largest search, 1 MiB plus headers, on the guess that untouched pages
cost nothing. But HAProxy copies the whole buffer for each request that it may retry. CPU time of one HAProxy
thread for a small GET, with 64 connections for 4 s on a loaded machine, one run each:

| `tune.bufsize` | µs for each request | Resident MiB |
| --- | --- | --- |
| 16 KiB | 30 | 16 |
| 64 KiB | 52 | 21 |
| 128 KiB | 86 | 26 |
| 256 KiB | 228 | 27 |
| 1.2 MB | 1,316 | 115 |

The full size would cost five times the search itself. 64 KiB was chosen: it holds a list of 10,000 shops, and
is where the nodes begin to treat a read as large. A larger search whose node fails gets 502 or 504, which
is safe to repeat.

## The wait for `minTaskUid`

`min_task_not_applied` is a 503, so five retries made a timeout of 2 s last 12 s.

| Option | Why not |
| --- | --- |
| No retries for a read with `minTaskUid` | Reading one's writes is the recommended pattern, and would fail with its node |
| A backend with `retries 1` | Doubles the wait, fails when two nodes die together, and needs two more server lists |
| The load balancer sends its start time | Compares wall clocks |

Chosen: the load balancer asks for the status 412, which it does not retry, and changes it back. A node of 0.3.0
ignores the header. A read with a long wait also had a server timeout of one hour, so a paused node held it
that long. It is now retried after 65 s, which exceeds the longest wait.

## A second pass through the frontend

HAProxy chooses a backend once for each request, and sends an error reply only for the first request
of a connection. Passing a request to the same frontend again lifts both
limits. Doing so for every search would cost as much as the last row below. So only writes on a reused
connection and compressed reads take it, and other reads reach it as the backup server of the lease holders.
`bugs/balancer-second-pass-unreachable.md` has the cases in which it is skipped.

| Address of the second pass | Result |
| --- | --- |
| Abstract sockets, named after the configuration's path | The first choice. A reload cannot bind them, and crashes the old process (`bugs/balancer-reload-drops-writes.md`) |
| Socket files | Need a writable directory, which a container with a mounted configuration lacks |
| A fixed loopback port | Two instances on a host would share it through `SO_REUSEPORT`, and write to each other's clusters |
| `0.0.0.0`, the address that the client has connected to (chosen) | Needs no listener. `Lockstep-Server` marks the pass, and a client that sends it affects only its own request. A frontend with TLS needs `ssl` on two lines |

HAProxy's CPU time for each request, with abstract sockets and `wrk` on 16 connections for 3 s, old and new alternately, on
a machine with a load average of 60 to 150:

| Request | Runs | Old, µs | New, µs |
| --- | --- | --- | --- |
| Search | 6 | 40-53, median 48 | 41-51, median 48 |
| Write | 3 | 154-200 | 290-295 |
| Search while no node holds a lease | 3 | 48-50 | 77-90 |

A first version evaluated every routing rule for a search, and cost 3-8 µs more than the old file.
The median latency of those writes, which all changed one document, rose from 18-23 ms to 20-24 ms.
