# A long deletion by id was refused beside price changes

**Found** by an independent tester of the write order. On a healthy cluster, 9 of 9 deletions of a million ids
got 503 while one of those parts changed every 50 ms.

**Cause.** The list was validated before the write took its position, so a later write passed it.

**Fix.** A list above 64 KiB is validated on a worker thread while its write holds a reservation. It is still
decompressed before that, so a long compressed list can be refused. Nothing is reverted then.

**Test.** `long_id_list_has_its_position_while_it_is_validated`.

**Cost.** Later writes to the index wait for the validation. Not measured.
