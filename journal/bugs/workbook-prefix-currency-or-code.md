# A format's prefix made prices text, and ids numbers

**Found** by an independent model tester of supplier files. A price under `"RMB"0` became `"RMB120"`. An id under
`"R"0` became 1001, so `--delete-missing` deleted the listed part `R1001`.

**Cause.** A list of currencies decided for each cell, although the same prefix can be either.

**Fix.** The list of short currencies is gone. The primary key has the shown text, a fraction under
the same format shows an amount, and otherwise the import asks for a type in `--map`.

**Test.** `a_prefix_that_can_be_a_currency_needs_a_fraction_or_a_type`,
`the_format_of_a_primary_key_is_never_a_currency_or_a_unit`.

**Cost.** A column of integer prices under such a prefix needs `--map`. A sheet with such codes is
converted twice. Not measured.
