# Excluding a nested attribute hides the numbers beside it (open)

**Found by.** An independent model tester of search answers.

**How it showed.** A key that excludes `offers.cost` finds no number in `offers.sku`, under the
default `searchableAttributes`.

**Cause.** All numbers below a price or stock attribute share one field, which is left out if any
part of it is excluded.

**Fix.** None yet. Reading the stored documents, as for `attributesToSearchOn`, was rejected on
paper: every search of a shop with a number would read the documents in which any other shop has
that price, and large catalogs would refuse ordinary searches. The fix needs the path in the scalar
section, which is a new format.

**Test.** `text_cases::an_excluded_attribute_hides_no_number_beside_it`, expected to fail.

**Cost.** None.
