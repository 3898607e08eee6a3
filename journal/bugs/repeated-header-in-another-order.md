# A second header in another order swapped two columns

**Found by** an independent model tester of suppliers' files.

**How it showed.** Of two concatenated files, the second stored its stock levels as prices, and its header became the part `id`.

**Cause.** The check compared each cell with the exact label of its own column.

**Fix.** `repeated_header.rs` compares names without case, separators and types. A header in the same order is one invalid row, from cluster version 5 also in a
logged task. One in another order refuses the file at admission, also with `--skip-invalid`, because the rows below it are swapped. A row with only some of the
names, such as `id,Bestand,Preis`, has two readings. A row that merely has names in its cells, as `A1,Sale,New` below `id,sale,new` does, is a document.

**Test.** `the_header_of_a_second_file_is_no_document`.

**Limit.** A second header without any name of the first is a row like any other, unless a typed column refuses it.

**Cost.** A million rows (25 MB), uploaded and indexed by development builds on a loaded machine, took 6.5-6.9 CPU seconds before and 6.0-7.4 after, in four alternating runs.

## One moved name is enough

An independent model tester swapped prices with `sku,stock,cost` below `id,price,stock`. A row now has two readings if it has one column's name in another column, and no digit outside
the names. The limit is a second header that moves no name and renames the key, or has a digit in a new name. The tester also saw `WIPER,-,-,` refused, because `-` was normalized to the name of an unnamed column.

A tester of that change saw `BOI,Boise,ID` refused below `id,city,state`. A row without digits stands out only among records that have some, so a
moved name now counts only below a record with a digit.

## A header with only new names

`sku,quantity,cost` below `id,price,stock` moves no name, and was stored as a part. A row of distinct words without a digit now has two readings if it is the first text in two columns that
have had digits. The ids count as a column. The test is `a_second_header_without_a_moved_name_is_refused`.

**Cost.** `WIPER,Blade,POA` needs `csvMode=strict` if every id and every price above it has a digit.

**Limit.** Below records that are text themselves, a header with only new names is a valid record of the same form, such as `sku,town,region` below `SEA,Seattle,WA`. Only the meaning of
the words differs, so a reader that refuses it refuses every table of text.

An independent model tester of files checked that proof, and stored such a header in two other files. One ended each line in a delimiter, so an empty cell of an unnamed column no longer counts.
The tester also saw `GLOVE-XL,Glove,XL` refused below `GLOVE-9,Glove,9`. That is the cost above: it has the form of `sku,cost,title` below `A1,Pad,5`.

**Open.** Below an earlier row such as `A2,POA,n/a`, the header is not the first text of its columns, and is stored. `a_second_header_below_a_row_of_text_is_refused` is expected to fail.
