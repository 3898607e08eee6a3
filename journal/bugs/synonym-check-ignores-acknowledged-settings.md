# A synonym got 400 for a stop word that an acknowledged task had removed

**Found by** an independent model tester of request histories.

**How it showed.** `PUT /settings/stop-words []` got 202. The next request, the synonym `or`, got
`invalid_settings_synonyms` in 21 of 30 rounds, and in 3 of 3 on a briefly partitioned node. 0.2.0 has it too.

**Cause.** The check used the settings that the receiving node had published. `dictionary`, `nonSeparatorTokens`,
stored synonyms, and swaps and deletions of the index were affected in the same way.

**Fix.** A failed check is repeated after the read barrier, once the node has published every queued write and
task that may change the index's settings. If that takes over 1 s, the synonym is accepted, as one is that
precedes its stop word. Without a majority the answer is 503.

**Test.** `a_synonym_is_validated_against_acknowledged_settings`.

**Cost.** Such a 400 needs a round trip to the leader. A synonym that passes the first check waits for nothing, so
one that directly follows the addition of its stop word can still be accepted.
