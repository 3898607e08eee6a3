# A long `searchableAttributes` list stopped every replica

**Found by.** An independent model tester of the guards and limits.

**How it showed.** After 400,000 searchable attributes were set, one document of 55 KB held the
applier for over 30 s.

**Cause.** `get_title_priority` rated every name of the list again for each path of the document.
Other lookups are linear in the length of such lists.

**Fix.** The fallback title is found once for each builder. A request may set 10,000 entries in each
list of attributes, 1,000 of them with a wildcard. The limit applies to requests only, so logged
changes replay as before.

**Test.** `request_cost::a_long_searchable_list_is_rated_once` and `attribute_lists_have_limits`.

**Cost.** Longer lists are refused.
