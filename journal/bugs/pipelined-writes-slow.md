# Pipelined writes were nine times slower

**Found by.** The model maintainer, when fault scripts could no longer fill a task history.

**How it showed.** One node, with 200 connections that each pipeline 25 writes, registered
2,200-2,314 tasks a second, against 18,948-20,557 in release 0.2.0. Three alternating runs each, on
an idle machine with 32 cores.

**Cause.** Ordering writes by the kernel's time of their last byte made each pipelined request look
delayed by those before it. It then waited up to 50 ms for other delayed writes, and was checked for
an inversion.

**Fix.** A pipelined request arrives when its predecessor ends, which is when release 0.2.0 read it.
One that has waited over 2 s keeps its age.

**Test.** `a_pipelined_request_arrives_when_its_predecessor_is_answered`.

**Cost.** In the same runs, the median acknowledgement of sequential writes on three nodes took
4.4-4.8 ms through the leader, against 3.8-4.4, and 4.7-5.0 ms through a follower, against 4.4-5.3.
That covers the confirmation's round trip and the second fsync of each log append.

**Second round.** The limit of 2 s made the arrival time of a long pipeline jump back behind its own
predecessors: an independent model tester got 503 for 178 of 800 price changes. The limit now applies
to the duration of one request, and the requests behind a longer one share its arrival time.

**Third round.** An independent model tester of write histories got 503 for a price change behind a feed of over
2 s, in 3 of 3 rounds. That shared time now decides only whether the client may have timed out during a pause.
For its order, every pipelined request arrives when its predecessor ends.

`pipelined_writes_over_tls_are_registered_in_order` covers a pipeline of feeds and price changes over TLS.
