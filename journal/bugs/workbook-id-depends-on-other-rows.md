# A workbook id depended on the other rows

**Found** by an independent model tester of the last fixes. The id 14 under `0.0000` was `14.0000` in a
full file, and `14` in an update without a fraction, which created a second document.

**Cause.** An integer kept its shown decimals only if its column had a fraction. Likewise, 120 under
`"R"0` in a `:string` column was `R120` only if its column had none.

**Fix.** The cell's format alone decides its text. `0.0` and `0.00` are the usual formats of numbers, so
an integer id under them stays an integer, and is still refused beside fractions. The import fails if
the index has `14` but not `14.0000`, as after an import by 0.2.0.

**Test.** `the_text_of_an_id_does_not_depend_on_other_rows`,
`the_text_of_a_string_column_does_not_depend_on_other_rows`,
`a_padded_id_does_not_duplicate_the_document_of_its_number`.

**Cost.** Such an index needs `--map id=id:number`. The check takes one read per 500 padded ids, and is
skipped for a key that cannot read documents.

Other text columns had [a related bug](workbook-integer-in-text-column.md).
