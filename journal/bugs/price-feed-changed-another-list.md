# A feed for one price list changed another

**Found by** independent model testers of price lists and of the catalog guide.

**How it showed.** A full feed with `list = north` deleted the list `North`, `list = 12.1` deleted `12.10`, and `list = 042` deleted `42`. Two contracts that both numbered their rows from 1 replaced each other.

**Cause.** Searches compared list ids by their bytes, and filters by value and without case. A feed's filter restricted only its deletions.

**Fix.** The parser keeps the written text of literals on `list`. In a price index, `Filter::resolve_list_ids` turns them into `Condition::Spellings`, for reads on the receiving node and for tasks in `TaskRules::select_documents`. A filtered feed fails if it writes or replaces a row of a list that its filter does not name (`FeedLists`). `lockstep import` without a mode refuses such a replacement too.

**Tests.** `a_filter_compares_list_ids_exactly` and `a_feed_for_one_list_changes_no_row_of_another`.

**Cost.** A filtered read looks up its index once more. The new condition is the last variant of the message between shards, so a 0.4.0 node fails only on a filter on `list` of a price index in its shard.

**Rejected.** Refusing a list id that a filter cannot tell from a stored one would leave existing pairs unprotected. Forbidding every change of a row's list would refuse a feed of all lists that numbers its rows anew.

## A plain upload did the same

A tester replaced another list's rows with a `POST` that was no full feed, because only `lockstep import` checked that. Now no write with a `price` or a `factor` changes the list of a
stored row, unless it is a full feed that covers both lists (`PriceChecks`). The import's own check is deleted. A `PUT` of only `id` and `list` cannot be the row of another
contract, so it moves the row. Exempting `skipCreation` was rejected, because `import --update` sets it for whole contracts.

**Tests.** `an_upload_replaces_no_row_of_another_list`, and "a price row moves to another list" in `postgresql-cases.test.js`.

**Cost.** A client that moved a row with one `POST` needs two writes. Between them, the row has its old amount in the new list.

## Two lists in one upload, and the follower's move

An independent model tester of price lists found two gaps. Two lists with equal ids in one upload still lost the first, because each row was compared only with the stored one.
`check_repeated_ids` now compares the rows of an id with each other (`two_lists_of_one_upload_share_no_id`). And the PostgreSQL follower moved rows with that `PUT`, so the new list briefly had the
old list's price. It now deletes a refused price row and writes it again, and its test reads the index before each write.

**Cost.** The follower finds such rows by bisection, so it needs about four tasks for each moved row, and the row is absent between two of them.
