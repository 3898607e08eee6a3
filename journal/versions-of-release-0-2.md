# A dotted key below a write of 0.2.0 fails its task

**Problem.** Cluster version 2 kept one version for each top-level field. A late `price.gross` below a newer
`price.net` and a repeated one below a newer `price` therefore meet equal bytes, and need different
results. Version 3 chose the likelier history, and each choice lost or restored a value in the other.

**Rule.** From cluster version 4, a row that is not newer than the document's last write of version 2 fails
if it has a dotted key that is no stored field, below a newer parent, unless its result is known: the key
has one stored parent, and it has that value, or the row ties with that last write, or a later version has
overwritten the key. Version 3 keeps its guesses for replay.

| Option | Result |
| --- | --- |
| Keep guessing | Silent losses in five known histories |
| Fail whenever the parent lacks the value | Also fails a repeat of the last list before the upgrade, and every old list after a newer one has overwritten it. Those are the likely repeats |
| Exempt the known results | 4 wrong documents in 16,000 seeds. Version 2 had left an object `p.a` beside an object `p`, and the key entered the wrong one |
| Exempt them only below a single parent | Chosen. None in 32,000 seeds, of which 23,798 gave a valid history |
| Also fail whole fields, `POST` and deletions | Refuses every repeated feed that has a part which changed before the upgrade. They stay skipped and counted, as 0.2.0 promised |

The model is `dotted_keys_below_writes_of_version_2_give_the_result_of_version_order_or_fail`. Its first
oracle demanded the document of version 2's own rules, and reported results that follow the manual. It now
accepts either for each key. `unknown_history.rs` shows the equal states behind each limit.

**Cost.** 60 source lines. 18% of the model's late and repeated rows fail; all of them are older than
the upgrade. Late columns of flat tables, which succeeded before, need a newer version.

## An update that adds `Price` beside `price`

Only a stored document's own keys were compared, so a `PUT` that created a document stored both. From
version 4 it gets the check of CSV columns. A check of each row would cost every price list a lookup for
each key. The task's field counts already show which names are new to the index, so the rows are read
only if one of those has a conflict.

## One module

The version code of `update/` moved to `versioning/`, without a change of behavior: 24,000 random tasks that
60ca6d0 and 7761dc8 had logged replayed to the same digests and documents. The move adds 215 lines of imports,
module comments and `TaskVersions`. CPU time for five price lists of 200,000 rows, in a development build
on a loaded host, three alternating runs:

| Index | Before | After the move and both rules |
| --- | --- | --- |
| Without versions | 6.1-6.7 s | 4.8-6.5 s |
| With `versionAttribute` | 18.0-20.3 s | 17.8-19.3 s |
