# `4711 Total` became a document

**Found** by an independent model tester of supplier files. The rows of Excel's Subtotal command were
stored.

**Cause.** `Total` beside digits counted as a brand.

**Fix.** From version 3, a last word `Total` marks a row of totals, and `page` is a qualifier.

**Test.** `an_english_subtotal_is_no_document`.

**Cost.** An id that ends in ` Total`, beside amounts only, needs JSON.

**Follow-up.** `Total 2 boxes` and `4711 Result` were still stored, because their words were in no list.
A capitalized label is now a total if a word of three lowercase letters follows it before any capital.
` Result` and ` Sum` are suffixes like ` Total` (`a_totals_label_with_unknown_words_is_no_document`).
The id `Total 9000 oil`, beside amounts only, now needs JSON.

**No rule decides the rest.** `id,stock⏎4711,5⏎Total 2 Kartons,5` is a file with a total. With the name
of a product in place of `Kartons`, as in `Total 9000 Energy`, it is an ordinary stock list, and only a
dictionary tells them apart. A sum does not: two products can have the same stock.
`TOTAL 2 BOXES`, `Total Q1`, `Total 2026` and `Grand Count` are stored too. This stays open
(`a_totals_label_with_the_form_of_a_product_is_no_document` is expected to fail).
