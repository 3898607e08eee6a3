# Rules for facet counts, estimates, negations and tokens

Each section replaces special cases by one rule, which a test checks on generated input.

## A facet counts with the filter's equality

**Problem.** `"7.00"` counted 1 beside the number `7`, and its filter returned 2. The generated test found the same
fault in facet search, where `"7"` omitted the number, and with `mergeFacets`, where the two are in different indexes.

**Rule.** A count is the total of `attribute = "value"`.

**Options.** Making the filter stricter would change what logged deletions select. Merging all spellings of a number
into one entry would join the identifiers `"007"` and `"7"`, which the filter keeps apart. So a string's count adds
that of the equal JSON number, less the documents that have both.

Finished facets of several indexes cannot be merged under this rule, because the entry `7` already includes `"7"`.
`mergeFacets` now selects once from the raw counts of all indexes, which removed `Facets::merge`.

## An estimate is an upper bound

**Problem.** With a distinct array, `estimatedTotalHits` was 1 where paging returned 2. The remaining matches were
admitted in insertion order, and another order can admit more. A single search had the fault too.

**Rule.** The estimate counts the smallest values of the matches. No two hits share one, so it is never too low, and
with one value per document it is exact. A federation subtracts only removed hits that have one value.

## An excluded title orders no hits

A segment has one length class per document, which is that of its first title. A class per attribute would change
the format and the bounds of ranking. Instead all titles count as equally long while a token may exclude a title.

Asking the segments whether an excluded field is a title would be exact, but their fields include those of deleted
documents, so replicas would order hits differently. The test uses the settings and the live top-level attributes.
Its cost: a pattern with a leading `*` may match a key inside `name`, so it always turns this last tie-break off.

## Tokens

| Rule | Design | Rejected |
| --- | --- | --- |
| An entity is read as its character | `htmlize` decodes the text first, and the offsets of the tokens are mapped back | Decoding while folding: a separator token such as `#` would split the entity, and the dictionary would miss `R&amp;D` |
| Equal decimals are one term | A token has `text`, with every digit, and `term`, without the zeros at the end | Changing `text`: the key of the part number `12.50-A` needs its zero |
| A mixed number also matches its whole number | A variant, and a second key after the letters of a code, for `DN15` | Never matching the fraction of `2 1/2`: `Set of 6 3/8 sockets` has two numbers |
| `µ` is `u`, a unit in one character is its letters, and `Ω` after a number is `ohm` | `μ` folds everywhere, also in Greek words | Folding `μ` by context: the first key of a Greek word would find nothing. The price is that the query `u` matches such words |
| A dictionary word matches as any word does | The automaton reads normalized text, and has the plural forms | Lowercasing ASCII only, which misses `Öl-Filter` |
| The end of a query matches the token that it starts | `query/unfinished.rs` joins the last tokens: `2-1/`, `12.`, `spin-o` | Indexing the parts of the token, which would let `1/2` match `2-1/2` |

With plurals in the automaton, `4x4sport` first matches `4x4s`, which ends inside a word. So a shorter entry at the
same start is now tried, which an earlier fix had rejected for its cost. It looks up only ends at word boundaries.

**Wrong guesses.** Decoding only exact entity names would have indexed `uuml` from a feed in capitals, which the former
rule kept out. With one term for `3` and `3.0`, the query `3.0` returned `NV3` before `A78AX 3.0`, so a spelling with
zeros is also a variant and wins under `exactness`. The query `R2` still ties `R2` with `R2.0`.

## Comparison with release 0.3.0

8,525 requests on WANDS, two public parts lists and the model-labelled parts set: their labelled queries, and pieces of
titles. 148 answers differed, all for queries with a digit. Samples of each group showed these causes, of which the second and fourth
are inferred from the totals:

| Cause | Example |
| --- | --- |
| An integer matches an equal decimal, and the reverse. Most differences, and mostly only in totals and facets | `30L / 24` matches `24.0cm`. `C10K12` ranks drives with `SAS 12.0` before the completion `C10K1200` |
| An integer matches a mixed number | `2` counts `2-1/2` |
| A last separator continues a number | `lindall 39.` finds `39.4` |
| `.5` is not `5`; five totals fell | `5 gang light switch`, 134 to 133 |
| The second half of `6,4` matched, but was not highlighted | `24 NO. 4` |

nDCG@10 on WANDS is unchanged: 0.741 on the development half and 0.743 on the test half.

## Cost

The table has the CPU time after all these changes, relative to the same commit without them: the range of four runs of
`time_searches` with the `profiling` profile. Alternating runs on the loaded host varied by 25%, so both programs ran
at once on one core.

| Work | First version | Final |
| --- | --- | --- |
| Loading 130,000 WANDS descriptions | 1.04-1.07 | 1.00-1.02 |
| Loading 300,000 catalog documents | 1.03-1.04 | 1.01-1.02 |
| The search mix | 1.01-1.02 | 1.00-1.01 |
| Facets without a query | 1.07-1.09 | 1.01-1.03 |
| Facet search | About 1.4, in alternating runs | 1.02-1.03 |

The second field of a token had stopped `TokenList::get` from being inlined. Facets lost their time by looking one
spelling ahead, with `Peekable` and equally with `coalesce`, and facet search by merging values that it then rejected.
The index has the same size, and the mix has the same responses.

The rules add about 620 source lines, of which 400 are for tokens, and 490 lines of tests. One kind of request is newly
refused: a federation with mixed `distinct` that removes a hit with several values.

## Regressions found by a second comparison

A comparison with release 0.3.0 on invented catalogs, and on 14,500 typed queries of the two parts lists, found these.

| Fault | Rule | Rejected |
| --- | --- | --- |
| `bolt m8` missed `skus.size: "M8 x 30"`, and `regulator 2.5` missed `referenceVoltage`: their numbers were no words | An attribute whose name continues after the part number word is both text and a part number | More names that are no part number: no such list is complete. Only the last word: `crossReferences.bosch` would lose its suffixes |
| `washer series 6` missed `modelNumber`, and `1K0615301 belt` a list with `/` | A value with a word of five letters, or a list with `,`, `/` or a bar, is text too | |
| `DN15-1/2` and `DN 15-1/2` missed each other | The first also has the mixed number, as a variant in documents and as a code in queries | One token: `1/2 valve` would lose `DN15-1/2` |
| `G1` tied `G 1` with `G 1-1/2` | The key of the whole number differs, and counts as an equivalent | |
| `piston 030` lost `.030` | The digits after `.0` are a variant | All digits: `25 mm` would match `.25 mm`. So `223 rem` needs a synonym for `.223` |
| `C10K12` ranked `C10K1800` with `SAS 12.0` first | In a title, a completion after the same letters loses 3 points instead of 5. The pair for `proximity` proves it, so there is no further lookup | |

CPU time with these changes, relative to the build without them, in four runs of both on the same two cores: 0.96-1.06 for
loading 170,000 parts, 0.98-1.02 for typed queries, and 1.00-1.04 for those that end like `C10K12`.

## A number's own spelling ranks first

**Problem.** `v1.1` tied `v1.1` with `v1.10`, because they had one term. So did `3` with `3.0`, and `0.5` with `.5`.

**Rule.** Equal numbers match each other, and under `exactness` the query's spelling precedes the others.

| Option | Verdict |
| --- | --- |
| A second posting for the spelling of every number | Rejected: it doubles the postings of all integers, of which few have another spelling |
| Subtracting the documents with another spelling during the search | Rejected: it decodes the lists of `2` wherever `2.0` occurs, and misranks a document with both |
| The spelling as the word | Rejected: a phrase would look up ten spellings of each number |
| **A decimal whose spelling is not its term gets that term with a suffix** | Chosen. No posting is added, except one key for such a decimal in a code. A number of up to six digits costs one more lookup, and a word of a phrase may have two terms |

The key of a whole title now has each spelling, or the title `v1.10` would still equal the query `v1.1`.
