# A contract imported without an error and gave other prices

**Found by** an independent model tester of the catalog guide.

**How it showed.** With the guide's command, `1.049` beside `34,90` became a price of 1.049. A column `Discount Group` for the attribute `discountGroup` gave every part the deepest discount of the file. A padded `documentId` or `list`, `4.00638E+12`, and a group cell of one space matched nothing.

**Cause.** A row was checked only for its shape. Amounts were stored as strings and read one at a time, names were compared only in case, and only the primary key had the checks of ids.

**Fix.** A row that would not apply as written fails its task (`TaskRules::checks_price_cells`). `price` and `factor` are number columns. `PriceListFormat::check_cells` checks one row, for the server and for `lockstep import`, which also counts the format's attributes as known names. `update/price_uploads.rs` has the checks that need several rows: an ambiguous string amount beside a decimal comma in JSON, and two factors of a CSV file that only an ignored column tells apart, which catches a group column under any other name. Stored rows are read as before. The first version also checked the uploads of `restore-index`, and so refused backups with such rows.

**Tests.** `a_generated_contract_gives_its_exact_prices_or_changes_nothing` (200 seeds, six locales and workbooks), `an_upload_reads_amounts_by_their_column`, `an_uploaded_row_that_cannot_apply_fails_its_task`, `logged_tasks_of_version_4_keep_their_results` and `a_restore_keeps_the_rows_that_version_4_stored`.

**Cost.** An upload to a price index reads its rows once more: the two functions of that pass take 4% of the samples of `perf` over six uploads of 300,000 rows, on a debug build. Other indexes do no more work. An amount from CSV is now stored as a number.

**Rejected.** Refusing every unknown column of a factor row would refuse a column of notes. A single factor row with a condition in such a column therefore still applies to all parts. Refusing every string such as `"1.050"` would break exports of decimal columns.
