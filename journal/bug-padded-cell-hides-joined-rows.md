# A padded cell hid two joined CSV rows

**Found** by an independent model tester of the last fixes. `A,"Hose, Ate , POA ` and
`B,Pipe 3/4", Ate , $12.50 ` became one document, as in 0.2.0.

**Cause.** A delimiter before a space counted as prose unless the quoted cell had a padded amount.

**Fix.** From cluster version 3, a delimiter counts if the text after it is padded on both sides,
whatever that text and the other cells are. A cell that ends in prose, as in `, 2020"`, is exempt: the
column of a stray quote has no padding.

**Tried.** Counting every delimiter beside a padded cell refused `Fits 2018, 2019, 2020`.

**Test.** `a_stray_quote_joins_no_rows_around_a_padded_cell`,
`spaces_around_the_delimiters_of_prose_are_no_padding`.

**Cost.** `A,"Pad, front ⏎Sizes 8,10",5` has the same form, and needs JSON. None of 2,400 catalogs that
were generated with Python's `csv` module is refused.
