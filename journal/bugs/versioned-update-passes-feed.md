# Versioned updates passed a feed although their order mattered

Found by an independent tester of the write path.

Two updates at version 3, one with the key `price.net` and one with `skipCreation`, passed a queued upload
at version 2. Both price changes were lost, and all tasks succeeded.

## Cause

The write queue took all writes with differing versions to commute. A `skipCreation` row depends on whether
the document exists yet, and a dotted key gives its version to the whole field. A change of
`versionAttribute` also passed queued document writes, and was passed by later ones.

## Fix

Such rows have no version in their write set, so they wait like unversioned ones. A settings change that
may alter `versionAttribute` is ordered like a change of the primary key. One that repeats the current
value is not, because clients that always send all settings would block their writes during reindexing.

## Test

`versioned_writes_that_do_not_commute_wait_for_a_feed` and `change_of_the_version_attribute_waits_for_a_feed`
in the API tests, and `change_of_the_version_attribute_keeps_its_position_among_document_writes` in the simulator.

## Cost

These writes wait for the feed. After a leader change, a queued settings change blocks its index until it is
submitted again, for at most 5 s. Not measured.
