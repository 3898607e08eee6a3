# A factor skipped a price beside `price.currency`

**Found by** an independent model tester of price lists.

**How it showed.** Once `price` was filterable or sortable, a part with `"price": 100, "price.currency": "EUR"` kept its stored price under a factor row.

**Cause.** The dotted key adds a marker to the document's codes in the column `price`, and `read_prices` required exactly one code. Without a column, the JSON was read.

**Fix.** `read_prices` ignores the marker of an object. The other marker can also stand for an element that is no number, so there the JSON decides, as it does without a column.

**Test.** `a_column_changes_no_price_beside_a_dotted_key`.

**Cost.** None for a document with one code.
