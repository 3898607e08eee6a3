# `import --update` stored prices as text

**Found** by an independent tester of the clients and of supplier files. A price became text and a
code lost its leading zero. A boolean became `"FALSE"`.

**Cause.** The type came from the first 100 documents, only numbers were detected, and
`list_price:number` counted as a type of `price`.

**Fix.** The type comes from all documents that the file updates, or else from the first page of the
index that has a value. Mixed types, and a code that would become a number, are refused with the
`--map` that decides.

**Tried.** The first version refused `SSD` for an attribute that holds both `SSD` and 7200. Such a
column now takes numbers and words.

**Test.** `an_update_takes_its_types_from_the_values_that_it_replaces`,
`an_attribute_of_numbers_and_words_takes_both`.

**Cost.** An update with untyped columns reads those attributes of every listed document, 1,000 in
each request. An attribute that few documents have can need a scan of the index. Not measured.
