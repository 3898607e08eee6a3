# A query over a limit lost a phrase, widened a negation, or was cut silently

**Found by.** A model reviewer of the query parser.

**How it showed.**

1. A phrase after 64 words was ignored, although a hit needs it and may lack words.
2. A work budget that ended inside `-"rear axle"` left `-rear`, which removed too many documents.
3. A word over 250 bytes, or a part number over 48 letters and digits, matched others with the same
   start, and the response did not say `degraded`.

**Cause.** Each limit cut the query where it was reached, and two of them did not record it.

**Fix.** A phrase replaces the last word. A negation applies whole or not at all. A truncated word sets
`degraded`. A truncated part number sets it only if its key matches a document that the tenant may see,
because every ordinary query of over 48 letters has such a key.

**Not changed.** Negations and phrases beyond the work budget, at least 32 words, are ignored with
`degraded`, as the released manual says. Refusing them would break its readers' programs, and running
them would remove the bound on a query's time.

**Test.** `query_limits`.

**Cost.** None measured.
