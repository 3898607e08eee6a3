# The retry of a registered settings change got 400

Found by an independent tester of the write path.

A synonyms change was registered, and one of its words then became a stop word. Its retry with the same
`Idempotency-Key` got 400, which says that nothing was registered.

## Cause

The synonyms were checked against the current settings before the key was looked up.

## Fix

A request with a key carries the error to the leader, which returns it only if no task or queued write has
that key. A lookup on the receiving node would miss an original request that is still being prepared. The
other routes validate nothing against the state before the lookup.

## Test

`retry_of_a_settings_change_is_not_validated_against_later_settings` in the API tests.

## Cost

Such a 400 needs a round trip to the leader, and a majority. Not measured.
