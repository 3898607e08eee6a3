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

**Follow-up.** An independent model tester of these fixes found three regressions.

One stored `on request` let `#N/A` and `12,5O` replace numeric prices, because a mixed column took
any text. Text must now resemble the stored text
(`one_stored_word_does_not_let_any_text_replace_a_price`).

One number among 500 part numbers turned `1 987 946 032` into a number, because other documents
decided even when the replaced values were codes. They no longer do, and a page with mostly codes
gives no type (`one_stored_number_does_not_turn_part_numbers_into_numbers`).

Time was quadratic in the column count, because each stored document was parsed once for each
column. It is parsed once (`inferring_types_takes_linear_time_in_the_column_count`).
