# `attributesToSearchOn: ["offers.sku"]` matched prices

**Found by.** An independent model tester of search answers.

**How it showed.** The query `4711` returned parts whose offer had that price or quantity.

**Cause.** All numbers nested in a price or stock attribute share one field, such as `offers.*`,
which any pattern below `offers` selected.

**Fix.** If a request selects a part of that field, the stored documents decide which matches count.
One field for each path was rejected: an object keyed by shop has any number of paths, and existing
indexes would stay wrong.

**Test.** `text_cases::a_nested_attribute_to_search_on_excludes_its_sibling_numbers`.

**Cost.** Such a search reads each candidate, and is refused beyond the work budget, about 1 GB of
documents. Listing `searchableAttributes` avoids that. Not measured.

**Second round.** Another independent model tester showed that `trailer 2 x 4` was refused on
150,000 documents of 4 KB, and that smaller cases took 150-410 ms instead of 1-3. A number that over
5,000 documents have in the shared field is now left out of that field, and the answer says
`degraded`. That also made patterns such as `*sku` affordable, which had missed nested numbers.

**Third round.** Analyzer 3 [stores the paths](excluded-sibling-numbers.md), so only keys that look
like data still need the stored documents.
