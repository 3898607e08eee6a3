# A stale answer beside a stalled peer (no bug)

**Found by.** A model reviewer of the commit history.

**How it showed.** Commit 66efd36 shortened the stall in
`search_waits_for_a_peer_that_holds_its_searches` to 200 ms. With 600 ms the search is answered
stale.

**Cause.** A trace of four seeds showed that the stalled peer loses its lease first, and that the
stale answer follows 212-259 ms after the search began. The reader is cut off from every other node,
so it reaches no lease holder, and P4 requires the stale answer.

**Fix.** None in the server.

**Test.** `search_is_stale_only_after_a_stalled_peer_has_lost_its_lease` stalls for 300, 450, 600
and 1,500 ms, and forbids a stale answer while the peer is fresh.

**Cost.** None.
