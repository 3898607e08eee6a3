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

**Open.** A feed that gets over 256 MiB ahead: `the_end_of_a_chunked_body_above_256_mib_is_noticed` is expected
to fail. Reading up to `--max-payload-bytes` ahead would let one upload take the memory budget from all other
requests. Reading in bursts makes the delay rarer and longer by the same factor. Neither was built.
