# A repeated price list failed below a filter that never matched

**Found by** an independent model tester of `versionAttribute`.

**How it showed.** With `price.net` at versions 2 and 4 and a deletion by `price.net < 1` at 3, a repeat of version 2 failed with `invalid_document_version`. 0.2.0 accepts it.

**Cause.** A late write among dotted keys made the past values of their object unknown, even if it changed none of them.

**Open.** `a_repeated_write_succeeds_below_a_filter_that_never_matched` is expected to fail.
