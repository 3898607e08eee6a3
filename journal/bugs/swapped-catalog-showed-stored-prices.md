# Shops got stored prices after a swap of the catalog

**Found by** an independent model tester of price lists.

**How it showed.** A catalog was rebuilt without `priceListIndex` and swapped in. Tokens and keys with `priceLists` got 200 and the stored prices. A reset of the settings, a rename, and a deletion followed by an upload did the same.

**Cause.** A credential's lists are ignored in an index without the setting, so that a shop can search other indexes. Nothing told such an index from a catalog that had lost it.

**Fix.** After each batch, a uid whose index had the setting and no longer has it enters `Version::former_catalog_uids`, which checkpoints store. A search of it with a credential's lists gets 400 until the setting returns.

**Tests.** `a_former_catalog_shows_a_shop_no_stored_prices`, `a_checkpoint_keeps_the_uids_of_former_catalogs` and `every_shard_knows_a_former_catalog`.

**Cost.** One string for each such uid, forever. Losses before cluster version 5 are not known.

**Rejected.** Failing the swap would leave the other ways open. A mark on the index would not outlive its deletion.
