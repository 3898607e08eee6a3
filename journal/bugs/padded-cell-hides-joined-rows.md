# A padded cell hid two joined CSV rows

**Found** by an independent model tester of the last fixes. `A,"Hose, Ate , POA ` and
`B,Pipe 3/4", Ate , $12.50 ` became one document, as in 0.2.0.

**Cause.** A delimiter before a space counted as prose unless the quoted cell had a padded amount.

**Fix.** From cluster version 3, every delimiter counts in a row with a padded cell, whatever its text,
unless the quoted cell ends in prose, as in `2019, 2020"`: the column of a stray quote has no padding.

**Tried.** Counting every delimiter beside a padded cell refused `Fits 2018, 2019, 2020`. Counting only
the delimiters before padded text missed cells with one space.

**Measured** as joined files of 1,200 generated ones with a stray quote: 825 before, 489 with the second
attempt, and 6 now. Those have no padded cell, only a leading space, as in `A,"Hose, Ate⏎B,Pipe 3/4",Ate`.
The same bytes are a valid file with prose in a cell, so no rule separates them.
[Right-aligned amounts](right-aligned-amounts-join-rows.md) have since reduced the 6 to 2.

**Test.** `a_stray_quote_joins_no_rows_around_a_padded_cell`,
`spaces_around_the_delimiters_of_prose_are_no_padding`.

**Cost.** `A,"Pad, front ⏎Golf,Polo 2020",5` has the same form, and needs JSON. None of 2,400 catalogs that
were generated with Python's `csv` module is refused.
