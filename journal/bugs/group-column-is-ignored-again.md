# A contract's group column was still ignored under a wrapped header, or with `PUT`

**Found by** an independent model tester of the checks of price rows.

**How it showed.** Every part got one group's discount, and the task succeeded.

**Causes.** Names were compared without ASCII spaces only, and a spreadsheet's header can have a line break or a no-break space. The check
for two factors that only an ignored column tells apart skipped every `PUT`, which can create rows too.

**Fix.** All white space and dashes are ignored in that comparison. The payload alone decides which factor rows have such a rival. Such a row fails its task
when it is resolved, unless it is a `PUT` of a stored factor, which keeps its conditions. That reads only the row's own id, so a prepared task is rebased like any other.

**Tests.** `an_uploaded_row_that_cannot_apply_fails_its_task`, `an_update_that_may_create_rows_ignores_no_condition` and `an_update_of_stored_factors_may_have_notes`.

**Tried.** The first fix exempted only a `PUT` with `skipCreation`, on the wrong guess that a check of stored rows would make the outcome depend on the preparation.
A later tester saw it refuse a `PUT` of stored factors with a column of notes, which 0.4.0 accepted.

The exemption of stored factors was then too wide, as an independent model tester of price lists showed: a `PUT` with the group column sets the conditions itself, and a shop paid 40 instead of 90.
It now holds only if the file has no group column, or the stored row has a group that the file lacks (`an_update_that_sets_the_groups_ignores_no_condition`).
