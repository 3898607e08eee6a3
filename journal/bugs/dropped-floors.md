# Floors vanished, and an old feed applied again

**Found by** an independent tester of document writes for the first case, and by reading the code for the others.

In each case, an old row restored a deleted part or reverted a price. The fixes apply from cluster version 3.

| Trigger | Cause | Fix | Test in `tests/engine/floors.rs` |
| --- | --- | --- | --- |
| The oldest 1,000 documents have no version | Only those were read for the kind, so the first number restarted all versions | All documents are read | `a_number_in_any_document_makes_the_versions_numbers` |
| 30 days pass | Floors expired | They do not | `floors_do_not_expire` |
| Over 4,096 filters | The oldest was forgotten | A write below a dropped filter fails, unless it changes nothing | `a_write_below_a_dropped_filter_fails_unless_it_changes_nothing` |
| All documents are deleted | Every floor was cleared | Earlier deletions keep theirs | `a_floor_outlasts_deleting_all_documents_and_removing_the_setting` |
| The setting is removed and set again | The same | Versions are kept until it names another attribute | The same |
| A version cell is empty | The row counted as unversioned, which always applies | It has the lowest version, and the task fails if the id has a newer write | `a_row_with_an_empty_version_overwrites_no_versioned_write` |

Each test fails under the rules of cluster version 2.

`import --update` omitted an empty version cell like any other, with the same result. It now sends that cell (`import_checks::an_update_with_an_empty_version_cell_keeps_a_versioned_price`). A key without `settings.get` could not know the attribute, so the statistics of an index now name it (`an_empty_version_cell_is_sent_by_a_key_that_cannot_read_settings`).

Deleting all documents sets no floor for the documents that it deletes, because loading the same rows again is its ordinary use. The values of another attribute cannot be compared with the floors, so naming one still clears them.

**Cost.** Each deleted id keeps an entry until its index is deleted. Setting `versionAttribute` reads documents until one has a valid version. Neither was measured.
