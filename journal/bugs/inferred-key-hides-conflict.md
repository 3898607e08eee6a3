# A feed reverted a later price, because both were read under an inferred primary key

**Found by** an independent model tester of the write path.

**How it showed.** A new index was loaded in two parts, and only the first named `primaryKey=sku`. While that one was
queued, the second part and a price change inferred `supplier_id`, in which they differed. The price change passed the second part,
which then reverted it.

**Cause.** The leader read a write's ids under the index's key, or else under the inferred one. It waited for registered tasks and
for index changes, but not for a pending write of documents, which also sets the key.

**Fix.** On an index without a key, a write's ids count only if its last pending predecessor was read under the same key, which by
induction all predecessors would set. Otherwise they are read again once that predecessor is registered or the index has its key.

Two simpler rules were rejected. Waiting for every predecessor would hold all price changes behind an index's first feed. Treating
the ids as unknown would make the second part conflict with everything, long after the key is known.

**Test.** `price_change_outlasts_a_feed_that_waits_for_the_primary_key`. Without the fix, the price change got the lower uid.

**Cost.** None on an index with a key. Before that, the ids of a write with another key are read twice.
