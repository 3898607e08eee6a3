# SDK compatibility

The official SDK suites found five mismatches of response shape and one of behavior: a client may
delete a task that is still processing, so the task is now marked and removed when it finishes. The
JavaScript task tests enable `/tasks/{uid}/documents` in their setup. Accepting that switch without
the route would have ignored a parameter, so the route exists.

The suites missed that task cancelation and deletion answer 200, not 202. Sending 130 requests to both
servers and comparing the answers found it.

## After the HTTP and engine optimizations

The suites ran on three release builds, against a follower of
`lockstep dev --no-sample --master-key masterKey` that `MEILISEARCH_URL` named. They found no regression.

| Commit | JavaScript, of 1,706 | Python, of 376 |
| --- | --- | --- |
| f3d5f3b | 1,605 | 343 |
| 335f711 | 1,605 | 344 |
| 6142901 | 1,605 | 343 |

Every failure uses a feature that is documented as unsupported, except
`test_wait_for_task_interval_custom`. It expects to sleep for one poll interval, and fails when the
task has finished by the first poll. The JavaScript failure caused by fake timers did not recur.

The first measurement (1,598 of 1,692 and 341 or 342 of 371) did not record its list of excluded tests,
so these runs exclude whole files and have 19 more tests. Meilisearch was not measured again. The
additional failures, 8 in JavaScript and 3 in Python, change `/network` or the `embedders` setting.

- `vitest run --exclude 'tests/{chat-*,embedders,multi_modal_search,webhooks,render-template}.test.ts'`
- `pytest` with `--ignore-glob='*NAME*'` for `chat_completions`, `exports`, `client_network`,
  `render_template`, `sharding`, `webhooks`, `multimodal` and `settings_embedders`

The Go example in docs/sdks.md did not compile: SDK 0.37 removed `SearchWithContext` and gave `Search` a
context parameter. With 0.38.1, the corrected example read each of five writes from a follower without
waiting for the task, and returned an error for a task uid that did not exist.

## After the new ranking and the stricter input rules

Both builds ran the same 1,692 and 371 tests as the first measurement, against a follower of five nodes.

| Commit | JavaScript | Python |
| --- | --- | --- |
| ea02804 | 1,598 | 341 |
| 4ffe25d | 1,604 | 335 |
| 029c457 | 1,604 | 342 |

`localizedAttributes` gained tests in both suites. The first version of the new ranking lost eight Python
tests, of which seven were faults that our own tests had missed: a title match outranked a `sort` rule that
the user had placed before `attribute`, and a full match outside the title scored under 0.5, so that existing
values of `rankingScoreThreshold` hid it. The three tests that stay lost are deliberate differences: two infer
the primary key `findmeid`, and `test_search_distinct` ranks by a word's position in a description.

## After search rules and webhooks

The full suites were not repeated. The 9 JavaScript and 5 Python tests of search rules were run apart and pass, which gives the
totals of 1,613 and 347. The 7 and 8 webhook tests pass once their `https://example.com` is replaced by a receiver on loopback, and
are not counted.

## The whole suites

Both suites ran once on 02995a51, each against a follower of `lockstep dev --nodes 3` with `LOCKSTEP_ALLOWED_IP_NETWORKS=127.0.0.1/32`.
Only addresses were edited: the webhooks' `https://example.com` became a receiver on loopback, and fixed loopback ports became those of the run.
Unlike the earlier runs, these include the files of unsupported features, so the totals are not comparable with Meilisearch's 1,690 of 1,692 and 369 of 371.

- `vitest run --exclude 'tests/{chat-workspace,chat-workspaces,multi_modal_search}.test.ts' -t "^(?!.*with '(openAi|rest|ollama)' source)"`
  skips three files and six tests that name other hosts.
- `pytest` skipped 21 of 412 tests for that reason: `test_multimodal.py`, `test_request_header_snapshots.py`, `test_is_healthy_bad_route`,
  `test_client_timeout_set`, `test_meilisearch_communication_error_host`, `test_multi_search_with_network` and `test_{ollama,rest}_embedder_format`.

| Result | JavaScript | Python |
| --- | --- | --- |
| Pass | 1,642 | 352 |
| Of those: search rules; webhooks | 9 of 9; 7 of 7 | 5 of 5; 8 of 8 |
| Refused as unsupported | 80 | 37 |
| Refused in the file's setup (chat settings and foreign keys), which vitest reports as skipped | 33 | |
| Deliberate differences: the primary key `findmeid`, and `test_search_distinct` | 2 | 1 |
| `test_wait_for_task_interval_custom` | | 1 |

Two refusals in each suite are for `inlineRule`, which the manual did not list as unsupported.

The manual's JavaScript, Python and InstantSearch examples ran against the same build, the last in Node.js without a browser. The Go and Rust examples were not run again.
Both commands of docs/import.md ran, and the second showed that `--update` from a CSV file stored the integer id `2` as `"2"`.
