# `restore-index --as` with the index's own name replaced the index

**Found.** An independent tester of the operator's tools ran it with `--until-task`. The live index
fell from 100 to 10 parts, and the command exited 0.

**Cause.** The command dropped `--as` when it equaled `--index`, before it checked that the name is
unused.

**Fix.** `--as` is refused whenever its index exists.

**Test.** `inspection_under_the_name_of_the_index_is_refused`.

**Cost.** A script that relied on the old behavior must omit `--as`.
