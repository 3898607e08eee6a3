# A long deletion by id was refused beside price changes

**Found** by an independent tester of the write order. On a healthy cluster, 9 of 9 deletions of a million ids
got 503 while one of those parts changed every 50 ms.

**Cause.** The list was validated before the write took its position, so a later write passed it.

**Fix.** A list above 64 KiB is validated on a worker thread while its write holds a reservation. At first it
was still decompressed before that. Now the submission starts after the first 64 KiB.

**Test.** `long_id_list_has_its_position_while_it_is_validated` and
`compressed_id_list_has_its_position_while_it_is_decompressed`.

**Cost.** Later writes to the index wait for the validation. Not measured.
