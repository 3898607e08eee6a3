# A row with `size` and `size.width` depended on arrival order

**Found** while writing the model of version order, which omitted such rows.

**Cause.** A `PUT` row that created its document was stored verbatim, with both keys. If an older write
had arrived first, the row was merged, and the dotted key changed the object.

**Fix.** From cluster version 3, an index with versions always merges such a row. A row with a dotted key
into its own array therefore always fails its task.

**Tried.** Indexes without versions were left alone. Arrival order is their order, and rows that they accept
would fail.

**Test.** `version_order::a_dotted_key_changes_the_object_of_its_row_in_every_order`.

**Cost.** One more pass over the keys of each versioned `PUT` row that creates a document. Not measured.
