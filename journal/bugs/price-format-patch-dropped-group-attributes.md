# A patch of `priceListFormat` turned group discounts into general ones

**Found by** an independent model tester of the catalog guide.

**How it showed.** `{"attribute": "price", "decimals": 3}` reset `groupAttributes`, and the lowest factor of each list then applied to every part.

**Cause.** The setting was replaced as a whole, and a row's other attributes are ignored.

**Fix.** `PATCH` keeps the omitted fields. The `PUT` route, and tasks of cluster version 4, fill them with their defaults first (`complete_price_list_format`). A change that removes a group attribute which a factor row has, or adds one that a row spells otherwise, fails with `invalid_price_row`.

**Test.** `a_change_of_the_format_widens_no_factor_row`.

**Cost.** Rows must lose a group attribute before the format does.
