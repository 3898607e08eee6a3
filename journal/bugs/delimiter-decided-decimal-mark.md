# The delimiter decided the decimal mark

**Found by** an independent model tester of suppliers' files.

**How it showed.** In a comma-separated file, `150.000 ₫` was stored as 150. A stock of `1,500` beside the price `34.90` was refused.

**Cause.** The default of a decimal point applied to any text without a comma, and to none with one. Online spreadsheets export commas in every locale.

**Fix.** From cluster version 5 (`CsvRules::Version5`), the default applies only to a plain JSON number. For any other spelling, a cell of its own column decides.
Other number columns can show that the separator groups thousands, as in `1,500` beside `34.90` and `1.049 €` beside `0,45`. They never make `1.049 €` a fraction.
A plain `1.250` beside `2,50` in another column is still refused, because a program may have written one column and a spreadsheet the other.

**Tests.** `the_cells_of_a_file_decide_its_decimal_mark` has each file's result in versions 4 and 5. The generated contracts allow a refusal only for a plain `1.049`.

**Cost.** A column of only amounts such as `$1.049` is refused until one cell shows its mark.

## The first fix trusted any other column

An independent model tester stored the weight `1,250` as 1250, because an engine size is `1.6` in a German file too. A decimal mark says nothing about the other separator.
Another column now decides only if it has both, as `1,049.50` does, and if no cell, typed or not, has the other decimal mark. In an import into a price index, `price` and
`factor` also decide for each other. `1,500` beside only `34.90` is refused, as in 0.4.0. The search for a decimal comma in text cells, one `memrchr` each, now runs for every delimiter.
