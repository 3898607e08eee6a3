# An import neither misreads, publishes nor erases a value unnoticed

## Problem

Release 0.3.0 stored 34.9 under `#,##0.00 EUR` as 1900-02-03, the size `3/8` as `0.375`, a 16-digit id with the zero
that the spreadsheet had made of its last digit, and a hidden column of costs. A file that lacked two of five
attributes erased them without a message. One document above a limit aborted the import of a dump.

## Decisions

| Rule | Options not taken |
| --- | --- |
| A format with digit placeholders is that of a number, unless it has a year, minutes beside a colon, or fractional seconds. A number that is no date is refused, and a date among numbers needs a type | The reader's own test takes any unquoted d, m, h, y, s, b, e or g for a date |
| A fraction is its exact text in a text column, and needs a type in any other | The shown text is rounded: `# ?/?` shows 5/16 as `1/3`. Always text would turn a column of amounts into strings |
| A number cell of 16 digits is refused | Refusing only those that end in 0 is exact, but refuses a tenth of the rows of any such list anyway |
| A sheet with hidden values needs `--hidden-cells skip` or `include`. A hidden sheet is read only by name | Including them publishes costs. Skipping them deletes, with `--delete-missing`, every row that a forgotten filter hides |
| A file may not erase an attribute that it does not name, or half of the values. Other erased values are listed | Refusing every erasure stops a nightly catalog when one sale price ends. So does a limit of half for each attribute. A list alone comes after the loss |
| Each document of a dump is validated before it is sent, and a skipped one is listed with its id and line | Halving a refused upload until one document remains sends 200 MB many times |

## Cost

`import/` grew by 413 lines, 118 of them for hidden rows and columns, which the cell reader does not report. A sheet's
XML is read once more, and a dump's documents are parsed once more; neither was timed. Newly refused are sheets
with hidden values, fractions or dates in a column of numbers, 16-digit number cells, and replacements that lack a
stored attribute. Each error names the flag or the correction.
