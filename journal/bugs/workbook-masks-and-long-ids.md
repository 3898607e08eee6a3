# Masks and long integers changed ids

**Found** by an independent tester of the clients and of supplier files. `00000;@` and `00000_)`
lost their leading zeros, and a 16-digit id was rounded to 15 digits.

**Cause.** Only formats made of `0`, `-` and spaces were masks, and every number was rounded to hide
the binary error of formulas.

**Fix.** Formats are split into sections, conditions, literals and digits. Integers are not rounded,
and those from 2^53 on are refused, because the library returns them as floating-point numbers.

**Test.** `ids_keep_their_digits_and_masks`, `masks_give_the_shown_text`.

**Cost.** Not measured.

**Follow-up.** An independent model tester of these fixes found that `"SKU-"0` and `##"."####` were
no masks, so `--delete-missing` deleted a listed part. A prefix that is no currency, a suffix after
a hyphen, and a separator that groups no thousands now make a mask, also around `General` and `@`
(`a_format_with_a_prefix_is_part_of_an_id`).
