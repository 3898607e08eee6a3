# `lockstep dev --shards 3` could not apply the sample's price lists

**Found by** an independent model tester who followed the command's instructions.

**How it showed.** The search with `priceLists=north` got 400.

**Cause.** Both indexes were created implicitly, and each new index goes to another shard.

**Fix.** `dev` creates the price index in the shards of the catalog, replicated if there are several.

**Test.** `dev_cluster_with_shards_applies_the_lists_of_the_sample`.
