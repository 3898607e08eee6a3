# A padded cell hides two joined CSV rows (open)

**Found by.** An independent model tester of the last fixes.

**How it shows.** `A,"Hose, Ate , POA ` and `B,Pipe 3/4", Ate , $12.50 ` become one document, as in 0.2.0.

**Cause.** The check in `row_parser.rs` needs a padded amount inside the quoted cell. A broader check found this
case, but refused an ordinary description such as `Fits 2018, 2019, 2020`, and was narrowed. No other fix was tried.

**Test.** `a_stray_quote_joins_no_rows_around_a_padded_cell`, expected to fail.
