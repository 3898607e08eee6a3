# A chunked feed was refused beside price changes

**Found** by an independent tester of the write order. On a healthy cluster, 2 of 3 chunked gzip feeds of
36 MiB got 503 while one of their parts changed every 20 ms.

**Cause.** Without a length, the 16 MiB of read-ahead filled at the start of the body. The last byte then
waited in the socket, and a later write passed the feed.

**Fix.** A body of unknown length is read up to 256 MiB ahead, within the memory budget. All 12 feeds of the
tester's script then succeeded. A feed that gets further ahead of its validation can still be refused.

**Tried.** Dating the arrival by the time of reading was rejected: the feed would revert the price change.

**Test.** `the_end_of_a_chunked_body_is_noticed_before_any_chunk_is_processed`.

**Cost.** Up to 256 MiB of the memory budget for each chunked upload.

**Second round.** A feed that got over 256 MiB ahead could still be refused. The buffer now grows to 1 GiB, the default
of `--max-payload-bytes`, but beyond 256 MiB only while half of the memory budget is free. Without that condition one
upload could take the budget from all other requests.
The tests are `the_end_of_a_chunked_body_above_256_mib_is_noticed` and
`a_large_buffer_leaves_half_of_the_memory_budget_free`. Spilling to disk would write each feed twice, and was not built.

Three processes on a machine with a load average near 90 got feeds of 548 MiB, each with a price change 32 ms after the
client had handed the last byte to its kernel. Before, the feed was registered second in 3 of 3 runs. Afterward it was
first in 2, and refused in 1. That refusal was not traced. At 50 ms, with other rows, both builds kept the order.

**Open.** A node with less free memory can still refuse such a feed:
`the_end_of_a_chunked_body_above_half_of_the_memory_budget_is_noticed` is expected to fail.

No buffer in memory can fix that. A chunked body shows its end only to a reader of all earlier bytes, so any bound has a
feed that exceeds it, and a larger share of the budget refuses other requests instead. Reserving a position before the
last byte would let a slow client block every write to its index.
