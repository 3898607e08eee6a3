# Peer transport

## Problem

A 300 MB payload or a 25 GB snapshot must not delay a heartbeat, a write outage must end within a
second of its cause, and the same cluster code must run in the simulator.

## Interface

| Option | Verdict |
| --- | --- |
| Byte streams, with a simulated TCP (turmoil) | The transport itself would be simulated, but the simulator could neither duplicate nor reorder messages, and every seed would pay for framing |
| Request and response of opaque bytes | Chosen. Streams become chunked calls, which are resumable anyway. The TCP code is covered by real-socket tests only |

Errors say whether the request can have reached the peer. That distinction decides between 503 and
500 for a write, and a refused connection lets followers campaign early.

## Protocol

These were compared by reasoning, not measured.

| Option | Verdict |
| --- | --- |
| HTTP/2 or gRPC | One connection multiplexes bulk data with heartbeats, so it needs a connection for each lane anyway |
| QUIC | A host spends 2.5 cores to receive 107 MB/s even over TCP; user-space packet handling costs more |
| One call at a time on pooled connections | Each timeout or burst of forwarded searches opens connections, with a TLS handshake each |
| Length-prefixed frames with call ids, a pool for each lane | Chosen |

One stream carries 60 MB/s between test hosts and eight carry 107 MB/s, so the bulk pool grows to 16
connections while all are busy. A canceled bulk call closes its connection, or its chunk would queue
ahead of its own retry.

TCP doubles its retransmission interval, so after a partition of 30 s a connection can stay silent
for about as long again. Both ends send a keepalive after 400 ms and close after 2 s without a byte
(2 s and 10 s for bulk, whose unused connections also close: see [scale-out.md](scale-out.md)). A connection attempt is abandoned after 1.5 s for the same reason.

## Authentication

rustls has no external pre-shared keys. Each node instead derives one Ed25519 key from the cluster
secret and trusts only that key's self-signed certificate, through the stock verifiers. Anyone who
can connect sees the public key and can test guesses offline, so the secret must be random. The
`ring` provider builds without CMake, and has no post-quantum key exchange.
