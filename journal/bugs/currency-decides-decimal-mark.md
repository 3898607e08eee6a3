# A currency sign overrode the decimal commas of its column

**Found** by an independent tester of the clients and of supplier files. `$ 1.049` beside `$ 34,90`
was stored as 1.049.

**Cause.** `$`, `£`, `¥`, `₹` and currencies with three decimals counted as proof of a decimal
point.

**Fix.** From cluster version 3, only digits prove a mark. The currency decides only `$1,234` and
`1.250 KWD`, in a file without decimal commas. A task that was logged under version 2 keeps the old
rules.

**Tried.** A rules version in the logged operation was not built: it would change the hash of a
retried request during an upgrade, and a lagging node would choose the old rules.

**Test.** `a_currency_does_not_override_the_digits`, `a_batch_of_version_2_keeps_its_csv_rules`.

**Cost.** Not measured. Until the cluster has version 3, a CSV task that the two versions read
differently is applied without its preparation.

**Follow-up.** An independent model tester of these fixes found that `import` checked a file under
the new rules, and sent it unchanged to a cluster of version 2, which stored 1.049. A file that the
versions read differently is now sent with plain numbers
(`a_cluster_of_version_2_stores_the_numbers_that_the_import_has_checked`).
