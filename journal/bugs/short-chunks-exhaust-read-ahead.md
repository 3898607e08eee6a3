# A feed with one row in each chunk reserved 1 GiB and was refused

**Found by** an independent model tester of the write order.

**How it showed.** A feed of 22 MiB in 200,000 chunks reserved 1,025 MiB, and got 503 for a price change that followed it.

**Cause.** Each chunk counted as at least 8 KiB, for the read buffer that it keeps allocated. Reading ahead therefore
ended after 131,072 chunks, before the last byte.

**Fix.** A chunk below 8 KiB is copied, and counts as its size plus 128 bytes.

**Test.** `short_chunks_reserve_memory_in_proportion_to_their_size`.

**Cost.** One allocation and copy for each short chunk.
