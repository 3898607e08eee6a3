# A reload of HAProxy dropped open writes

**Found by.** An independent model tester of the connectors.

**How it showed.** After `haproxy -sf`, the old process crashed, and curl sent its write again. In a soft
stop, a write that was still uploading got 503.

**Cause.** The new process could not bind the abstract sockets of the second pass and sent SIGTTOU, at which
HAProxy 2.6.12 fails an assertion. A write connected to its socket only after its body had arrived, when a
soft stop had closed it.

**Fix.** The second pass uses the frontend's own address, and a write starts it once its head has arrived.
[load-balancer.md](../load-balancer.md) has the options.

**Test.** `load_balancer::a_reload_and_a_soft_stop_let_open_writes_finish`.

**Cost.** One more header in each request to a node. A frontend with TLS needs `ssl` on three server lines.
HAProxy's CPU time for a search was 41-65 µs before (median 49) and 39-59 µs after (median 51), in 11
alternating runs of `wrk` on a loaded machine.
