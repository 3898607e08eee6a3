# Shops shared one space of idempotency keys

Found by a review of the access rules, and shown by an independent tester.

Two API keys, each limited to its own index, used one `Idempotency-Key`. The second write got 422, with the
uid of the other shop's task.

## Cause

Only the header was hashed into the stored key. The request's hash also included `allow_index_creation`, so
a retry got 422 after its API key was created again with other actions.

## Fix

From cluster version 3 the state machine hashes the API key's uid into the stored key. Uids survive a
rotation of the master key. Hashing on the receiving node was rejected: two nodes can see different cluster
versions during an upgrade, and would register a request and its retry twice.

A lookup also tries the key of earlier versions, which names no sender. An equal request finds its task
there. A different one gets 422 only if that task is on its own index. The leader accepts the request's hash
under either value of `allow_index_creation`.

## Test

`each_api_key_has_its_own_idempotency_keys` and `retry_finds_its_task_after_its_api_key_got_other_actions` in the
API tests, and `retry_finds_a_task_from_before_keys_were_scoped` for the state machine.

## Cost

A retry must use the API key of its original request. One more hash and lookup for each write, not measured.
