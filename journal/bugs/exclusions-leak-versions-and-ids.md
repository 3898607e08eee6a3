# A key could probe an excluded version or primary key

**Found by** reading the code, and listed as limits of `excludeAttributes`.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A key that excludes `versionAttribute` could write versions until its node had applied that setting | The check read the node's published settings | It passes a read barrier, and waits for the registered changes of that index |
| A lookup, upload or deletion by id showed whether a value of an excluded primary key exists | No check | Reads get 400, and writes 403 |

**Tests.** `exclusions::an_acknowledged_version_attribute_refuses_the_next_write_on_every_node` and `a_key_that_excludes_the_primary_key_cannot_name_an_id` in `tests/api`.

**Cost.** An upload or deletion by id from a key with `excludeAttributes` takes one more round trip to the leader. Other keys pay nothing.

**Open.** A write that is admitted before the setting's request has been answered can still follow it in the log. Closing that needs the key's exclusions in the task record.

Scores still show that a document has an excluded title, because a document without it gets another title. Treating that attribute as no title in the search does not suffice, since the index has other terms for a title. It needs titles that depend on the settings alone, which changes the layout and the ranking of every index. `hidden_data::no_score_shows_that_a_document_has_an_excluded_title` is expected to fail.
