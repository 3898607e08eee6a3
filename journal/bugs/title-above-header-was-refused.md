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

**Limit.** A new part whose id is the only one like `Wiper blade` has the form of `Valid from;2027-02-01`. Above the header, it is skipped and printed.
