# Independent trials of the integration and storefront features

A model that wrote none of these features ran them through HTTP on debug builds, on a busy machine, with three nodes and with an index
partitioned over two shards of three. A Python model computed every expected answer.

| Trial | Three nodes | Two shards | Differences |
| --- | --- | --- | --- |
| `/changes`, 330 s: replacements, patches, deletions by id and filter, full feeds, failing tasks, swaps. Pages of 1 to 10,000 ids from random nodes | 1,513 tasks; 17 kills, pauses and wipes | 1,440 tasks; 19 faults | 0 |
| A webhook whose receiver fails one request in five, in the same runs | No task missing, 22 repeated | None missing, 25 repeated | Its secret is in no file |
| Vehicles, 150 s with updates: queries, menu filters, `matchedElements`, model and year facets, `facetRanges`, a tenant's token | 344 searches, and 202 with `hitsPerGroup` | 263 searches | 0 |

A first run of the changes trial reported 354 and 315 differences. The model was wrong: it took `bad id!` for an invalid id.

`2015 civ` is plain text until the model's name is complete, so the hits change abruptly while it is typed.

A replicated price index beside a catalog on two shards gave the model's prices, order and `facetRanges` in 160 searches between updates, through
three kills and a restore of both shards from `backup --follow`.

## S3, search rules, limits and the console

Another model tried these from the manual for about 15 minutes, on a debug build and a busy machine.

- **S3.** A lock takeover from a paused `backup`, SIGTERM, SIGKILL and an outage of 18 s lost nothing, with one shard and with two. A backup of 1.1 GB
  took 9.1 s and 273 MB, and its restore 3.0 s and 185 MB of anonymous memory (one run). Once, a `--follow` that started
  2 s after the server's restart printed nothing for 10 s and was stopped. It was probably retrying a request, which prints nothing for up to 60 s.
- **Rules.** In 252 generated queries, two pins with one `distinct` value gave one hit, which the manual did not say. Four facet counts differed from
  the model, and the one that was read involved such pins. A negated word satisfied `query.words`, which is fixed.
- **Rate limits, query counts, refused writes and the console** matched the manual.
- It confirmed by reading that [the fork test](bugs/lost-voter-wins-before-the-fork.md) was wrong and is as strict as before. No test covers a lost voter
  that returns before the election.
