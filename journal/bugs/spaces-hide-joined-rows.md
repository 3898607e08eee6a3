# Spaces hid joined rows

**Found** by an independent model tester of supplier files. Ditto marks beside spaces, or ` $-   ` after
a stray quote, joined rows silently.

**Cause.** The checks took those spaces for prose.

**Fix.** Spaces around a ditto mark are ignored. In a row with a padded cell, every delimiter counts.
Both need version 3.

**Test.** `spaces_do_not_hide_ditto_marks`, `padded_text_does_not_hide_joined_rows`.

The first row may also omit its last cells (`a_short_row_does_not_hide_ditto_marks`).

**Cost.** Beside a padded cell, prose whose lines each have the cell count of the header is refused.

**Follow-up.** Another independent model tester found that this cost refused a valid export with an
accounting price. The quoted cell must now contain a padded amount too
(`a_multi_line_description_beside_a_padded_amount_is_accepted`).
[One rule](padded-cell-hides-joined-rows.md) has since replaced both conditions.
