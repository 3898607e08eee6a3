# `4711 Total` became a document

**Found** by an independent model tester of supplier files. The rows of Excel's Subtotal command were
stored.

**Cause.** `Total` beside digits counted as a brand.

**Fix.** From version 3, a last word `Total` marks a row of totals, and `page` is a qualifier.

**Test.** `an_english_subtotal_is_no_document`.

**Cost.** An id that ends in ` Total`, beside amounts only, needs JSON.

**Open.** `Total 2 boxes` and `4711 Result` are stored. They have the form of a product's id.
