# `--map` disabled checks of the header

**Found** by an independent tester of the clients and of supplier files. A repeated header became a
document, `Brand` was stored beside the filterable `brand`, and a misspelled mapping was ignored.

**Cause.** Rows were compared with the renamed header, changed rows were uploaded as NDJSON, whose
names the server does not check, and a mapping was validated by its target.

**Fix.** Rows and mappings are compared with the header of the file. Columns are also matched with
the names in the settings, and changed rows are uploaded as CSV if that gives the same documents.

**Tried.** Reading the settings alone was not enough, because the documented key lacks
`settings.get`.

**Test.** `a_mapping_keeps_the_checks_of_the_header`,
`the_server_checks_mapped_columns_for_a_key_that_cannot_read`.

**Cost.** The upload is parsed once more before it is sent, and is smaller. Not measured.

**Follow-up.** Rows without their empty cells are still sent as NDJSON, so for a key without
`settings.get` nothing compared `Color` with the setting `color`. Such an import now reads the names
from the statistics, with `showConfiguredAttributes=true`
(`the_case_of_a_column_is_checked_for_a_key_that_cannot_read_settings`). Cost: one more request, and
`stats.get` reveals these names, apart from excluded ones. A node of release 0.2 does not know the
parameter, so an import through it keeps the old behavior.
