# A stray quote joined two rows, and prose in several lines was refused

**Found by** an independent model tester of suppliers' files.

**How it showed.** `A8,"Heavy duty clamp,90` above `A9,Hose 12 in",100` became one row: A8 got the price of A9, and a full feed deleted A9.
The same tester saw 12 of 350 valid files with multi-line cells refused, and left no such file.

**Cause.** `may_join_rows` let the last character of a cell decide. A cell of two lines was rows only if it ended in a digit, and then also if it was prose.

**Fix.** The delimiters decide. A cell whose lines can be rows is refused unless each delimiter has a space after it, whatever it ends with. A cell of two lines
whose last has too many cells, as `S,M,L,XL` has, stays one cell unless it ends in a digit. This is a check at admission, so logged tasks are unchanged.

**Tests.** `no_stray_quote_joins_the_rows_of_a_writer_that_escapes_nothing` and `a_valid_file_with_prose_in_several_lines_is_accepted`. The model of
`a_valid_file_is_refused_exactly_if_a_row_also_reads_as_several` had the old rule, and has the new one.

**Cost.** A valid cell such as `Wheel bolt⏎Golf,Polo` in a file of two columns now needs `csvMode=strict`. In return, `A,"Hose⏎B, Pipe 1/2"` is read as one
row, because its bytes are those of ordinary prose.

Valid comma-separated files from Python's `csv` module that admission refuses, in 0.4.0 and now:

| Columns | 100 files of 100 WANDS descriptions, a sentence a line | 350 generated files of 5 parts, where a tenth of the lines have `1,200 lbs` |
| --- | --- | --- |
| `id,text` | 7, 8 | 198, 155 |
| `id,name,text` | 0, 0 | 69, 13 |
| `id,text,price` | 1, 3 | 88, 81 |
| `id,name,text,price` | 0, 0 | 38, 12 |

Exempting a comma between digits would accept more of them, and would also join `OC 90,"Hose` with `OC 91,150 mm"`.

## The exemption for prose is undone

An independent model tester joined rows through it in files of any width: `A8,"Clamp,` above `A9, Pipe 1/2",113`. Every cell that 0.4.0 refused is refused again, so the table's second
numbers are too low, and prose that ends in a digit needs `csvMode=strict`. The model has the condition of 0.4.0 and the new one for two lines.

The same tester saw two lines of prose refused beside a padded cell. They are accepted if they have no digit. With one, they have the form of `A8, "Clamp, 90` above `A9, Hose 12 in", 100`.

## The rows of a table resemble each other

Two faults remained. `A8,"Clamp, 12.50` above `A9, Hose 12 in",113` was joined, and a description of two lines with `50,000 miles` or `&nbsp;` was refused in a narrow file, which
0.4.0 accepted. Spaces cannot separate these, but the second reading can: it is a table only if its two rows have the same kinds of cell in the other columns (`A8` and `A9`,
`12.50` and `113`). Such a cell is refused however it is spaced. That in turn lets a digit group and an entity count as prose, while `OC 90,"Hose` above `OC 91,150 mm"` stays refused.
The declared column types were not used, because `lockstep import` infers them later.

**Tests.** `a_description_of_two_lines_with_a_digit_group_is_accepted` and `a_stray_quote_joins_no_rows_that_have_the_form_of_prose`.

**Cost.** `A1,"Wheel bolt⏎M12, zinc plated"` in a file of two columns needs `csvMode=strict`.

**Limit.** `Clip,"Clamp, POA⏎Hose, Hose 12 in",113` is still one row. Proof that some such files remain: a writer that follows RFC 4180 produces these same bytes from one row with a
description, and for every cell of prose with enough delimiters, the unescaped rows exist too. A reader sees only the bytes, so it either refuses all such prose or joins the rows that spell it.

An independent model tester of files checked that proof, and joined `A8,"Clamp M8,120` with `9001,150 mm hose",113`, in which both commas passed for digit groups. A group now follows only a word of
one to three digits.
