# Refuse a CSV file that has two readings

## Problem

Release 0.3.0 weighed evidence to tell a multi-line cell from misquoted rows: padding, decimal commas,
spaces after commas, and distances of 10 rows, 20 rows and 32,767 bytes. Each fix left a file that it
misjudged. Four kinds were silently misread (joined rows with one leading space, a split cell of over 20
lines, `="00123"`, `Total Q1`), and two valid kinds were refused with no way to load them. A full feed that
was cut inside a price stored 13 for 134.90 and deleted the 14 parts after it.

The two readings have equal bytes, so no rule decides them. Only the sender knows.

## Decision

Admission refuses such a file, and names the lines and both readings (`payload/csv/ambiguity.rs`).
`csvMode=strict` selects RFC 4180. A task of cluster version 4 checks no quotes when it is applied, so a later
change of these rules needs no new version. `--skip-invalid` skips a row only if its bounds are certain.

## Options

**Which multi-line cells to refuse.** The corpus is the 33,723 WANDS descriptions with several sentences, one
sentence a line, as the last column of a comma-separated file from Python's `csv` module.

| Cells refused, if each line has enough delimiters and | 2 columns | 3 | 4 | 6 |
| --- | --- | --- | --- | --- |
| it has three lines or ends in a possible inch mark (the plan, commit 8d5c7264) | 5,351 | 748 | 145 | 15 |
| the same, with exactly a row's delimiters | 1,551 | 201 | 30 | 4 |
| it ends in a possible inch mark | 7 | 2 | 1 | 0 |
| **it does, or has three lines and a delimiter without a space after it** | 30 | 6 | 1 | 0 |

The plan ignored spaces altogether, and guessed that this would cost "some valid files". Uploaded in 100 files
of 100 descriptions, it refused 100, 86, 35 and 3 files, and 0.3.0 none. The chosen rule refuses 8 files with
two columns, and none with more or with semicolons. One such cell refuses its file, so a large catalog with up to
four columns and multi-line prose can still need the parameter. The second and third options accept joined
rows that 0.3.0 refuses.

**The old checks.** The plan deleted them, because admission refuses whatever they refuse. That holds for one
release, but a task takes the cluster version of its batch: 0.2.0 can admit a file that 0.3.0 then fails in a
batch of version 3. Without the checks, a replay would store it. They are in `legacy_checks.rs`, run only in
batches of versions 2 and 3, and are also the model of the property test. The scanner for nested quotes shrank
from 135 lines to 40, and gave the old result for all 40 million cells of up to 10 symbols from 7.

A new format in the log for every upload would have selected the rules without a version. It was not built:
every backup client of 0.3.0 would stop at the first CSV upload, and now stops only at a strict one.

**An unpaired closing quote.** Two simpler rules, "the last two quotes form a pair" and "an even number of quotes
that are no inch marks", accepted `1""a"` and `1 "a"a"`, which 0.3.0 refuses. The property test found both.

**Totals.** Without the primary key, `3,Wheel bolt,12` below the rows `1,Bolt,5` and `2,Nut,7` is a label beside two
sums. Admission therefore takes the key from its node's index, the request or the header, and requires two
addends. The first version left the refused row out of the decimal marks, so `1.049` above the total `1.054,00`
became 1.049 under `--skip-invalid`. An existing test caught that.

**A last row without a line break** is refused only with `deleteMissing`. Ordinary files end so: the Rebrickable
parts list does, and needs `csvMode=strict` as a full feed.

## Cost

CPU seconds on one core of a loaded machine, profile `profiling`, three alternating runs each:

| File | Admission, 0.3.0 | Admission, now | Conversion in a task, 0.3.0 | Now |
| --- | --- | --- | --- | --- |
| 3,000,000 prices, 65 MB | 1.02-1.15 | 1.17-1.54 | 1.25-1.51 | 1.12-1.41 |
| Rebrickable parts 40 times, all quoted, 85 MB | 1.36-1.50 | 1.46-1.49 | 1.47-1.53 | 1.26-1.68 |
| WANDS, 98 MB | 0.96-1.06 | 0.93-0.98 | 1.11-1.15 | 1.05-1.06 |

The running sums take 14% of the admission of the price list, on one node.

**Refusals.** Of 12,000 generated files of quotes, delimiters and line breaks, the binary of 0.3.0 refused 654, and
this one those and 1,518 others. 130 variants of a CSV file and a workbook, as people and spreadsheets save them,
have the same outcomes as before. The Rebrickable, PC parts and WANDS data load.

**Lines.** The plan expected 350 fewer, and `payload/` has 80 more. The guessing for `--skip-invalid` (340 lines) is
gone, 233 lines remain only for replay, and the new checks have 387, of which totals have 125.
