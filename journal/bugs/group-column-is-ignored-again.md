# A contract's group column was still ignored under a wrapped header, or with `PUT`

**Found by** an independent model tester of the checks of price rows.

**How it showed.** Every part got one group's discount, and the task succeeded.

**Causes.** Names were compared without ASCII spaces only, and a spreadsheet's header can have a line break or a no-break space. The check
for two factors that only an ignored column tells apart skipped every `PUT`, which can create rows too.

**Fix.** All white space and dashes are ignored in that comparison. Only a `PUT` with `skipCreation` skips the check. Whether each row is
stored would be more exact, but then a prepared task's outcome would depend on the tasks that pass it.

**Tests.** `an_uploaded_row_that_cannot_apply_fails_its_task` and `an_update_that_may_create_rows_ignores_no_condition`.

**Cost.** A `PUT` of stored factors with `list` and a column of notes, and without their groups, needs `skipCreation` or `csvMode=strict`.
A later tester reported that as a regression, and the error now names `skipCreation`. It stays open: only a check of the merged rows would accept it.
