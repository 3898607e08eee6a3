# Comparing answers with Meilisearch

```sh
lockstep-bench compare --urls LOCKSTEP_URL,MEILISEARCH_URL --seed 2 --index-uid NAME \
    --differences differences.ndjson [FILES | --documents 100000]
```

The command loads one catalog into both servers and derives 5,000 searches from its documents: identifiers, words, prefixes, typos, highlighting with cropping, filters, facets and sorting. Two lists are equal up to ties when Meilisearch gives each of our hits the same score details as its own hit at that rank. Facet values are compared without letter case. The reference was Meilisearch 1.60.1, against one Lockstep node at commit `10884a3`.

| Agreement, % | Top 20 up to ties | Top 20 identical | Total | Facet counts | Facet stats | Formatting |
| --- | --- | --- | --- | --- | --- | --- |
| PC parts, 16,508 | 99.8 | 99.8 | 99.6 | 100 | 100 | 99.3 |
| Generated, 100,000 | 97.9 | 97.9 | 99.2 | 95.9 | 100 | 81.5 |
| Rebrickable LEGO parts, 25,993, as published | 92.1 | 91.0 | 92.9 | 85.0 | 11.4 | 98.5 |
| The same with its two integer columns as numbers | 97.5 | 97.3 | 94.6 | 97.2 | 100 | 98.5 |

## Causes

- **Numeric strings.** Every value of the LEGO file is a string. We sort `"9"` before `"10"` and report statistics for such columns, deliberately. 371 of its 393 ranking differences sort by or take a range on such a column, which is why that row is below 95%. Part numbers made of digits have the same effect in the other rows.
- **Truncated numeric facets.** With at most 3,000 matches, Meilisearch keeps the first 100 numbers in text order, and otherwise in numeric order. We always use numeric order. This explains 29 of the generated catalog's 32 facet differences; the shared values had equal counts.
- **More matching words.** Meilisearch caps the words that a prefix or a typo expands to, and we do not. In the sampled differences of totals, text facets and highlighting, we matched words that it did not, such as `Shift` for `Sh`. This is consistent with the caps, but was not confirmed for every case.
- **Highlighted length.** When the last letter of a prefix is a typo, we highlight one more letter: `47300` instead of `4730` for `47301`.

In the three catalogs with typed numbers, no search without words differed in hits, totals or facet counts for any reason but the first two.
