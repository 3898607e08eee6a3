# A price list with a title above its header was refused

**Found by** an independent model tester, for whom it was the usual cause when 7 of 25 real price lists were refused.

**Cause.** The first row with a value was the header.

**Fix.** `import/title.rs` takes the first row that names the primary key, after `--map`, and the import prints the rows above it. CSV keeps its line numbers, because
the title becomes empty lines. The file is refused if a row above is filled like the records, as after a sort that moved the header, or if the key is inferred and
two rows can be the header, as `Customer ID;4711` above `id;price` can.

An upload still refuses a title, and names it. Its response could not say what was skipped.

**Tests.** `import_titles.rs`, and the titles of `a_generated_contract_gives_its_exact_prices_or_changes_nothing`. Two tests that expected the refusal now have a header without the key.

**Cost.** An import parses its first 100 rows once for each possible delimiter.
