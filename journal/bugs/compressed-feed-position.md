# A compressed feed reverted writes that were sent after it

Found by an independent tester of the write path.

A gzip feed undid a price change and a deletion that were sent 100 ms after its last byte, with no fault.

## Cause

A write took its position after its whole body was decompressed, validated and staged. Meanwhile its end
waited in the socket. Pacing by a search backlog did the same to plain uploads.

## Fix

The node receives the last 16 MiB of a write as fast as they come (`request/read_ahead.rs`), which exceeds
the default socket buffers of both ends. On the last byte it reserves the write's position on the leader,
and validates the rest without pacing, at foreground priority.

The end of a chunked body is unknown, so it is always read up to 16 MiB ahead. If that buffer is full, or
the memory budget is, the last byte is noticed late. The kernel still gives its time, so the feed is
[refused](election-reorders-writes.md) if a conflicting write has passed it. Spooling compressed bodies
to disk would avoid that, and was not built.

## Test

`price_change_after_the_last_byte_of_a_compressed_feed_outlasts_it` in the API tests, and
`feed_holds_its_position_while_it_is_decompressed` in the simulator.

The fault tests of interrupted uploads took any log entry with the index's name for `RegisterTask`. The
reservation's `QueueWrite` matched, so they injected their last fault too early, and reported that no upload had
reached that step. They now look for the task's details too.

## Cost

Up to 16 MiB of the memory budget for each upload. Document writes to the feed's index also wait while its
end is decompressed, since its ids are unknown. That time was not measured.
