# One analyzer: rebuild derived sections when a checkpoint opens

**Problem.** An index kept the analyzer that had created it. Five known wrong answers existed only in indexes of
0.2.0, and their remedy was to load the documents again. Each fix of the analyzer added a branch, or a correction in
memory: derived keys of long codes, derived scalar paths, corrected element columns, normalized timestamp columns, and
a mechanism that aborted a search while one of those was being built.

**Rule.** Live code has one analyzer and one layout. A text, scalar or column section of any other format version is
never parsed, and is built again from the documents. The state digest covers none of them.

## Options

| Option | Result |
| --- | --- |
| An online rebuild with a replicated cut-over | Not built. The old analyzer must serve until the cut-over, so no code would go |
| The migration of format 1, which rewrites whole segments | Not used. It knows no versions, patches or pending merges |
| Replace only the derived sections, with the builders of a settings change | Chosen. Documents, ordinals, patches and floors stay |
| Rebuild only sections of an *older* format | The first draft. Rebuilding any *other* format has less code, and lets a later release roll back to this one and send it snapshots |
| A version for the analyzer beside that of the text section | Dropped. One number does both. The old number stays in the digest as `IndexLabel`, which is 2 or 3 forever |
| Columns in parallel with the text | Built first, in 63fffd28. Its peak heap was the same (1,089-1,108 against 1,055-1,114 MiB). It was no faster, though the analyzer changed between the two measurements |

An unreadable section is opened with the reader of an empty one, and keeps its bytes and version. A half-rebuilt
version is therefore an ordinary checkpoint. A start commits one after each segment, which resumes after a crash and
frees the old files. An installation commits only at its end, because the committed checkpoint must remain that of the
published version.

## Cost

2 million documents (994 MB of JSON) that `lockstep-bench load` of 0.3.0 had loaded into 0.3.0. Time from the start
of the process to `/health/fresh`, with the `profiling` profile on 4 cores of a machine with a load of 30 to 60. Three runs each.

| Data | Time | CPU time | Peak anonymous memory | `indexes/` before; peak; after |
| --- | --- | --- | --- | --- |
| One index, `searchableAttributes` | 12.5-15.5 s | 37-41 s | 1.1 GiB | 1,025; 1,945; 958 MB |
| Ten indexes, default settings | 16.5-18.3 s | 47-50 s | 0.6 GiB | 1,217; 1,832; 1,138 MB |

0.3.0 itself starts on the first directory in 1.4 s. At 20 to 25 s of CPU time for each million documents, 60 million
would take 3 to 4 minutes on 8 cores; that is extrapolated. The peak includes spare files. A large text section is
written twice, as parts and as their merge.

Three nodes with 600,000 documents were upgraded one after the other. All 166 writes and searches that were sent to
the rebuilding node succeeded, and each search showed the preceding write.

The two commits remove 1,667 lines of source and add 886. No request is refused because of this design. The
costs are a single node without searches during its rebuild, and a rollback to 0.3.0 that needs a snapshot.

0.3.0 would download a rebuilt checkpoint, fail to open it, and choose the same offer again. A request for a snapshot
therefore says whether its sender can rebuild, and otherwise gets no offer.

## Logged deletions

A deletion by filter read the columns, so its result depended on the analyzer. No other task does: synonyms are checked
at admission, and no limit counts tokens.

The plan was to build temporary columns for every date or element condition. That would read all documents for most
deletions in a cluster of version 3. But a column has the written text of each value, so the old conditions are only
other sets of codes, and `migration/deletion.rs` resolves them on the live columns. Only the element conditions of
version 2 need temporary columns, and leave one flag in the column builder.

`record_deletions.py` ran 17,838 generated filters on 0.2.0 and 0.3.0, in the three combinations of task and index version.
Of 53,514 results, 8 differed, all negative element conditions of version 2 beside an attribute that is only sortable.
I first suspected the temporary columns. On a new index, 0.2.0 itself gives this build's result for all 8, so it had two
results for one task. The likely cause is its rebase of a prepared deletion, which evaluated the filter without the sortable
columns. No replay can reproduce that timing. 922 filters are kept as a fixture.

Searches now read a timestamp literal of the last day of 9999 like any other. That changes only its comparison with
strings of that month that are no timestamps.

Reading the conditions showed one more bug. `CONTAINS ku` matched `2026-05 Kühler` if its segment had an earlier and a later
timestamp in that column, because the codes between timestamps skipped the check for accents. Tasks of version 3 keep that rule.

A task was prepared under the newest rules, with checks for the cases in which older rules differ. It is now prepared under the
rules of the last batch, and the preparation is dropped if the task has others. That costs the queued writes their preparation
once for each new cluster version.

## Crash counts

The applier, preparation and merges each stored attempts across crashes. They now share `CrashRecord`, which has the file
format and its error handling. One counter for all three was the plan, but their policies have nothing in common: a batch
stops the applier, a payload is backed off by wall time, and a merge is delayed and split. The change adds 35 lines.
