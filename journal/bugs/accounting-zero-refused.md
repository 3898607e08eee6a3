# The accounting zero `$-` refused a price list

**Found** by an independent model tester of supplier files.

**Cause.** A number needed a digit.

**Fix.** From cluster version 3, a dash beside a currency is 0 in a `:number` column. A dash alone is still
refused, because it can also mean "no value".

**Test.** `a_dash_beside_a_currency_is_zero`,
`a_batch_of_version_2_refuses_an_accounting_zero_that_was_prepared`.

**Cost.** None known.
