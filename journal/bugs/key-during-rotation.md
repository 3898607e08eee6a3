# A key that was created during a master key rotation got 403

**Found by.** An independent model tester of the operator's tools.

**How it showed.** A restarted node returned a value that the two nodes without the new master key
refused.

**Cause.** Responses always derived the value from the new master key.

**Fix.** A node with a previous master key asks the members for their fingerprints before it renders
a key, and uses the previous one while any lacks the new one. The periodic comparison was not used:
up to 2 s after the last restart it would hand out values that the next step revokes.

**Test.** `access::keys_and_tokens_work_until_the_previous_master_key_is_removed`.

**Cost.** During a rotation, a key route takes one more round trip, or up to 1 s while a member is
unreachable.

**Second round.** Another independent model tester paused the node without the new key, which then
counted as rotated. An unreachable voter now counts with its last answer to the periodic comparison.
