# A small write under long attribute lists stopped the tasks of other indexes

**Found by.** An independent model tester of the API.

**How it showed.** With 100,000 repeated `locales`, one document of 56 KB delayed another index's task by
over 60 s. With every attribute list at its limit, a document with 6,500 keys delayed it by 16 s.

**Cause.** Each word was stemmed once for each listed locale. Each path is compared with each list entry,
but the estimate of a write counted only bytes, so the write ran unprepared in every applier. Finding the
fallback title compared each searchable attribute with each part number attribute.

**Fix.** Indexing and highlighting use each language once. The estimate grows by the write's size for each
1,000 list entries, up to the cost at which a write is prepared. A localized pattern, or one with a leading
`*`, counts as 32 entries. The fallback title uses a set. There is no new limit.

**Test.** `request_cost::repeated_locales_are_stemmed_once`,
`request_cost::long_searchable_and_part_number_lists_take_linear_time` and
`large_documents::long_attribute_lists_raise_the_estimate_of_a_write`.

**Cost.** From 1,000 entries on, writes below 64 KiB can be prepared, which adds two round trips. The write
under long lists is as slow as before.
