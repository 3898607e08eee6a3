# A price list with a title above its header was refused

**Found by** an independent model tester, for whom it was the usual cause when 7 of 25 real price lists were refused.

**Cause.** The first row with a value was the header.

**Fix.** `import/title.rs` takes the first row that names the primary key, after `--map`, and the import prints the rows above it. CSV keeps its line numbers, because
the title becomes empty lines. The file is refused if a row above is filled like the records, as after a sort that moved the header, or if the key is inferred and
two rows can be the header, as `Customer ID;4711` above `id;price` can.

An upload still refuses a title, and names it. Its response could not say what was skipped.

**Tests.** `import_titles.rs`, and the titles of `a_generated_contract_gives_its_exact_prices_or_changes_nothing`. Two tests that expected the refusal now have a header without the key.

**Cost.** An import parses its first 100 rows once for each possible delimiter.

## The first fix skipped records

An independent model tester broke it in three ways. `A1,,34.90` above a sorted header was a title, so a full feed deleted A1. `VAT ID;DE123456` became the header of a new
index. A clean file with `Fuel hose 8 mm ID` in a record was refused. All came from comparing a row with the median of each column, which is deleted.

A row above the header now has one value, or a label first and in the key's column: words without a digit, or a word and a colon, which no id below is. No value of it is
the id of a stored document, which the import asks the index. An inferred key below a title needs a header without a digit, and a digit in each id. A header in the first row
is doubted only if it and all rows down to another header are such a title. The tests are `no_record_is_skipped_as_a_title` and `a_cell_that_ends_in_id_makes_no_header`.

**Cost.** `Supplier;Northern` has the form of a record, and is refused unless the import only updates. An import with a title makes one more read.

## A new part was still skipped

`Wiper blade;;5` above the header has a label for its id, and is not stored yet. The import skipped and printed it, where 0.4.0 refused the file. A row with an id now has two readings if
each of its other values is of a kind (date, number or text) that the records have in that column. `Valid from;2027-02-01` above a column of names is still a title. The test is
`a_new_record_whose_id_has_the_form_of_a_label_is_no_title`. `no_record_is_skipped_as_a_title` has two other rows for the check of stored ids, because this rule refuses its earlier ones first.

**Cost.** `Prepared for;Northern Garage` above a column of names is refused, unless the label ends in a colon or the import only updates.

**Limit.** A new part such as `Wiper blade` alone in its row is skipped and printed. It differs from the title `Northern Parts` only in the meaning of its words, so a reader that
refuses it refuses every title. The same holds for `Wiper blade;;POA` and `Northern Parts;;Leeds` above a column that has only numbers.
