# Which claims a tenant token may have

A token with a top-level `filter` or `excludeAttributes` showed every document, because unknown claims were ignored.

| Option | Result |
| --- | --- |
| Refuse every unknown claim | Safe, but refuses tokens with `userId` or `role`, which RFC 7519 and Meilisearch accept |
| Apply top-level restrictions | Two places for each restriction, and a node of 0.3.0 in the same cluster would still ignore them |
| **Refuse the names of restrictions** | The fields of a key and of a rule, in any letter case, with any separator and in the singular. Also `aud` and `crit`, as the RFCs require |

`excludeAttributes` under `*` did not hold for an index with its own rule. Letting the most specific rule *that has
exclusions* decide would still leak when both rules have some. So the exclusions of all matching rules apply, as
those of a key and its token already do. The filter still comes from the most specific rule, as in Meilisearch.

A key that excludes `versionAttribute` now gets 403 for writes with a version. The receiving node checks its own
applied settings, so that no logged task changes its result.
