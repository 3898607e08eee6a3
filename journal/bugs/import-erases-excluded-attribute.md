# An import erases an attribute that its key excludes

**Found by** an independent model tester of imports and SDKs.

**How it showed.** With a key that excludes `cost`, an import without a mode exits with 0 and erases `cost` from every document. With `--update`, an untyped CSV column turns the stored numbers into text.

**Cause.** The checks compare the file with fetched documents, and nothing tells the command that they are incomplete.

**Fix.** The import never concludes from a read that an attribute is absent if its key has exclusions. Index statistics have `hasExcludedAttributes`, and then:

- Without a mode, no row may replace a document.
- With `--update`, an untyped column needs a type if the key reads no value of it.
- A column takes the name of a visible attribute only if they differ in case alone. `net_price` may be hidden beside a visible `netPrice`.
- `--dry-run` counts a replaced document or object as changed.

**Test.** `no_check_relies_on_documents_that_the_key_sees_in_part`.

**Cost.** Such a key needs `--replace` or `--map` also where it hides nothing in that index. A node of 0.4.0 does not send the field.

**Rejected.** Sending the patterns would make the checks exact, but a pattern such as `prices.acme` names what it hides.

## Second round

An independent model tester of this fix excluded `price.cost`. An export, edited and imported with the advised `--update`, erased it, because an
object replaces the stored one. Statistics now list the `completeAttributes`, below which no pattern can match, and an update replaces no
other stored object. Refusing every object would have left a key that hides only `cost` no way to change `fits`.
The test is `an_update_replaces_no_object_that_the_key_sees_in_part`.
