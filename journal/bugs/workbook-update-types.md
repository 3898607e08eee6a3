# A workbook update changed the types of stored values

**Found** by an independent model tester of supplier files. A column of number cells replaced
booleans. A rejects header had `mpn:number` although the stored values were text, so a corrected
`0451` became 451.

**Cause.** The type of the cells took precedence over the stored values.

**Fix.** Stored numbers or booleans give the type. The rejects header omits a type that they or
`--map` decide, and that of a primary key with a rejected code.

**Test.** `number_cells_and_booleans_do_not_replace_each_other`,
`the_rejects_header_leaves_stored_text_and_ids_untyped`.

**Cost.** Changing such a type needs `--map`, as with CSV.
