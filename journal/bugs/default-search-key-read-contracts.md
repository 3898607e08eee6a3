# The default search key read every contract

**Found by** an independent model tester of price lists. The manual had a warning.

**How it showed.** The key whose description recommends it for a frontend could search the price index, and name any list. A shop's key with `indexes.swap` could also swap the price index away.

**Cause.** Its pattern `*` covers the price index. Swaps name their indexes in the body, and only the index of the path was checked.

**Fix.** A key whose only action is `search` reads a price index, or names lists, only through the index's uid or a pattern that covers none of its catalogs, and never through `*`. That needs no mark on the key, so it holds for existing and imported default keys. Tokens that such a key signs may still fix lists. A swap checks each of its indexes.

**Tests.** `a_search_key_reads_contracts_only_if_it_names_the_price_index` and `a_shop_cannot_swap_rename_or_delete_the_price_index`.

**Cost.** A backend that names lists with such a key needs a new one.

**Rejected.** Recognizing the default key by its name, which can change. Refusing only `*` would leave `parts*` beside `parts_prices`.

## Second round

An independent model tester of this fix found three ways around it.

| How it showed | Cause | Fix |
| --- | --- | --- |
| The default key named any list through a node of another shard | The flag for a search key was not sent to the member that checked it | The receiving node narrows the key's patterns, which were always sent |
| A key for `acme_*` read the staged `acme_prices_new` | A pattern counted as deliberate if it covered no catalog of that price index | Only a uid without `*` counts. That deleted the rule |
| After a swap with an index without `priceListFormat`, every key read it | Only that setting made a price index | An index with the attribute `list` that a catalog names is one too |

The tests are `a_search_key_names_no_list_through_another_shard` and `a_search_key_reads_no_staged_or_swapped_contract`.
`keys_and_tokens_fix_the_lists` named lists with the pattern `pri*`, and now has the uid. Before the swap, nothing marks an index without
the setting as holding contracts.
