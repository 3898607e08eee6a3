# A dotted key in another case left the old price

**Found by** an independent model tester of the API.

**Symptom.** Over `{"price": {"net": 10}}`, a `PUT` of `Price.net` or `price.Net`, or of the CSV column `Price.Net`, succeeded and stored a second attribute.

**Cause.** The check compared the whole dotted key with the top-level keys.

**Fix.** From cluster version 3, the check follows the key into the stored objects. The task fails if the new part differs only in case from a stored key, or from a parent that has nested keys. `Price.Currency` beside `"price": 10` passes, because it is a column of a flat table.

**Not changed.** The check of a CSV header. The index knows only top-level names, and not whether `price` is an object, so it would refuse that flat table.

**Tests.** `dotted_keys::a_dotted_key_in_another_case_fails_from_version_3` and `the_columns_of_a_flat_table_are_independent`.

**Cost.** A second walk for each dotted key. Not measured.
