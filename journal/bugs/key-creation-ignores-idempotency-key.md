# The creation of a key or a webhook ignores `Idempotency-Key`

**Found by** an independent model tester of imports and SDKs.

**How it showed.** A repeated `POST /keys` creates a second valid key that nobody knows of, and a repeated `POST /webhooks` makes its receiver get every task twice.

**Cause.** Only routes that register a task read the header.

**Fix.** From cluster version 5, an API key stores the hashes of the header and of its request, and for 24 hours the state machine answers a repeat with that key.
A webhook's uuid derives from the header and the sender, and the creation of a webhook that exists changes nothing. A different request gets 422. After a deletion, a repeat creates a new one.

**Test.** `a_repeated_creation_makes_one_api_key_or_webhook`.

**Cost.** A creation with the header scans the API keys, and stores two hashes of 16 bytes.

**Rejected.** Deriving the uid of a key from the header needs no stored state. But the value follows from the uid, so a repeat would make a revoked key valid again.
