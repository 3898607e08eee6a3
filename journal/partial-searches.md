# Reads over several shards

## Problem

A read over shards must give the bytes of one node. Scores use no corpus statistics, but a plan does count: whether a
part number exists, whether a word is rare, whether 20 documents match. In a prototype, partitions that planned alone gave
4% wrong answers on 2 partitions and 12% on 8. Federation and `distinct` also have estimated totals that depend on
the steps of their algorithms, so a second implementation would have had to copy those steps.

## One implementation

| Option | Result |
| --- | --- |
| Each shard answers the whole request, and a separate merge combines the responses | Not built. Every feature would need a merge of its own |
| Write the search code as `async` over a remote source | Not built. Its borrowed state is not `Send`, and the local path would pay for it |
| **Run the same synchronous code again in each round** | Chosen |

Searches, facet searches and federations call an `Executor`. The coordinator's executor answers a step from the replies so
far, or records a question and returns an empty placeholder. One pass thus collects all independent questions, and a pass without
a placeholder is the response. The state between rounds is a map from questions to answers. Shards keep none.

It costs 2,500 lines. A search of a local index takes 1,400 more instructions (cachegrind, 4,000 requests on 200,000 documents:
601,300 against 602,800 for each, including its generation).

A call carries the parsed request with its restrictions, in postcard, so a shard neither parses nor authorizes, and a new
parameter travels without further code. The price is that any change of a request's fields needs a new `PARTIAL_SEARCH` version.

## Decisions of a plan

Each decision is a rule over counts that add up (`ranking/plan/decisions.rs`). A partition multiplies its counts by the number of
partitions, assumes the outcome, and answers. The coordinator sums the counts stage by stage, and repeats the call where an
assumption was wrong.

| Decision | Rule |
| --- | --- |
| A part number exists; a category has a word; a word has any match | Threshold 1 |
| Candidates for a stop word, a nested number or a data key | Thresholds 1,001 and 5,001 |
| A word is rare | A threshold from the global count. For a tenant, its documents are a second count |
| How many words may be missing | The first of a list of counts that reaches 20. One scan gives the list |
| `matchingStrategy: frequency` | The smallest of exact counts |

The design expected an earlier round for tenants and for `frequency`. Both extrapolate like the rest.

One dependency was hidden. `expand_with_neighbors` skips alternatives whose neighbors occur in no segment, which changes no match
but does change a count of candidates. It no longer skips them under `attributesToSearchOn`.

## Speed

`time_shards --profile part-numbers` runs the reference mix in process, compares every response, and measures thread CPU time
without a network. The host had a load of 100-300 on 32 cores, so ratios vary by 15%. Counts of calls and bytes are exact.

| Documents | Partitions | CPU against the whole index (range of five batches) | Of which merging | Rounds | Calls | Replies |
| --- | --- | --- | --- | --- | --- | --- |
| 1 million | 2 | 2.0 (1.9-2.1) | 44 µs | 1.04 | 2.05 | 10 KB |
| 1 million | 4 | 3.5 (3.1-4.3) | 44 µs | 1.09 | 4.16 | 14 KB |
| 1 million | 8 | 5.0 (4.6-5.6) | 83 µs | 1.15 | 8.45 | 20 KB |
| 4 million | 4 | 2.8 (2.7-3.0) | 49 µs | 1.06 | 4.12 | 16 KB |

Before the last row of the next table, 2 million documents gave 2.0, 3.2 and 5.0 on 2, 4 and 8 partitions, in 1.18, 1.22 and 1.28 rounds.

Each mechanism was removed by itself, on 4 million documents and 4 partitions, in three alternating runs:

| Without | CPU ratio | Rounds | Calls | Replies |
| --- | --- | --- | --- | --- |
| Nothing | 2.60, 2.87, 2.77 | 1.06 | 4.12 | 15 KB |
| Windows: a partition ranks, counts and renders its share plus 3.5 standard deviations | 3.38, 3.08, 2.99 | 1.05 | 4.06 | 28 KB |
| Rendering in the first round | 3.24, 3.44, 3.70 | 1.99 | 7.05 | 8 KB |
| A partition that lacks a part number reports that it has no match if another has it | 2.72, 3.00, 2.68 | 1.20 | 4.55 | 15 KB |

The last saves calls and no measurable CPU, because every code now expands its other readings too.

**Wrong guess:** windows were expected to bring the ratio well below the prototype's 2.5-3.2 on 4 partitions, which counted no merge and
no encoding. They did not. The profile is flat, with no function above 4%: a search is sublinear, and each partition repeats the parsing, the
dictionary lookups and the setup of each segment. An unknown number costs 60 µs in a partition of any size.

On 8 partitions, 57% of the wrong assumptions are about 20 complete matches, and 28% about a word without any match. Answering for
both outcomes would save those rounds and double the work. It was not tried.

| Texts with a typo, 4 million documents, 4 partitions | CPU ratio | Rounds | Replies |
| --- | --- | --- | --- |
| `distinct` on the brand | 2.2 | 1.73 | 21 KB |
| `distinct` on the price, with numbered pages | 3.2 | 1.12 | 56 KB |
| The same with a facet instead | 2.6, and 3.3 ms of merging | 1.12 | 336 KB |
| `facets: ["*"]` | 1.9 | 2.12 | 37 KB |
| Two facets in `count` order | 2.8 | 1.12 | 37 KB |

Windows also removed the planned refusal of listing offsets over 100,000: a partition sends keys in proportion to the square root of the offset.

## Limits

One limit replaces the planned charge for each hash: 64 MiB of values, groups and keys in a round. Of the existing tests, it refuses
one request, with 1,000 queries of 10,000 groups each. If a match has several `distinct` values, an exact total ranks twice
`maxTotalHits` matches, where one node ranks only those that overlap.

## The oracle

The tests in `search` send every request to a cluster as well, and compare bytes. `shards` generates requests, settings, tenants
and skewed catalogs. Its first 16,000 requests passed, and two of the next 150,000 or so did not: a string of over 19 digits is listed under the equal
number, so the first `maxValuesPerFacet` sort keys gave one entry too few. One node had the same bug with a large dictionary. Both are fixed.

Two later runs found no difference, with `facetRanges` and `hitsPerGroup` among the parameters. Each seed is a catalog and 1,000 reads, of which about
an eighth end in an error that must be equal too.

| Build | Seeds | Reads |
| --- | --- | --- |
| The first with both parameters | 1000..1580 and 4000..4575 | 1,155,000 |
| With vehicles, replicated indexes and groups from postings (143b809e, before its last rebase) | 10000..10510 and 14000..14505 | 1,015,000 |

```sh
LOCKSTEP_SHARD_SEEDS=10000..10510 cargo test -p lockstep-search --test shards generated
```

The oracle of writes ran its 40 default seeds and 49 more on the second build, which is 17,800 tasks:

```sh
LOCKSTEP_TEST_FIRST_SEED=1000 LOCKSTEP_TEST_SEED_COUNT=25 cargo test -p lockstep-index --test engine shards::equivalence
```
