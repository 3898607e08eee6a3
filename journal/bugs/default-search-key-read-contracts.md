# The default search key read every contract

**Found by** an independent model tester of price lists. The manual had a warning.

**How it showed.** The key whose description recommends it for a frontend could search the price index, and name any list. A shop's key with `indexes.swap` could also swap the price index away.

**Cause.** Its pattern `*` covers the price index. Swaps name their indexes in the body, and only the index of the path was checked.

**Fix.** A key whose only action is `search` reads a price index, or names lists, only through the index's uid or a pattern that covers none of its catalogs, and never through `*`. That needs no mark on the key, so it holds for existing and imported default keys. Tokens that such a key signs may still fix lists. A swap checks each of its indexes.

**Tests.** `a_search_key_reads_contracts_only_if_it_names_the_price_index` and `a_shop_cannot_swap_rename_or_delete_the_price_index`.

**Cost.** A backend that names lists with such a key needs a new one.

**Rejected.** Recognizing the default key by its name, which can change. Refusing only `*` would leave `parts*` beside `parts_prices`.
