# tantivy and SeekStorm, in process

## Method

The three engines ran on one 8-core virtual machine, with the documents of `lockstep-bench generate`. Each
pass has 5,000 requests of one kind, of which the first 1,000 are not timed. The figures are CPU time. The
peers' harness is not in this repository. Lockstep ran `time_searches --profile part-numbers --requests FILE`
at 6d7bd19, once before tantivy's three passes and twice after them. SeekStorm ran 45 minutes earlier. Other
tenants changed the speed of the machine by up to a half between passes.

| Engine | Configuration |
| --- | --- |
| tantivy 0.27 | One merged segment, one combined text field with frequencies, a raw field of part numbers, fast fields for facets |
| SeekStorm 5.5 | One shard, which its documentation gives for the highest throughput; `gxhash`; no n-grams, which serve only phrases. Loading 12 million documents took 50 minutes |

## Result

The range of the mean over three passes, in µs:

| Documents | Engine | Words | With a vehicle | With two facets | Complete part number |
| --- | --- | --- | --- | --- | --- |
| 1.5 million | Lockstep | 101-151 | 62-93 | 146-213 | 9-13 |
| | tantivy | 414-638 | 186-277 | 649-858 | 12-14 |
| | SeekStorm | 1,010-1,146 | 379-404 | 1,420-1,600 | 154-165 |
| 12 million | Lockstep | 188-300 | 129-202 | 421-668 | 10-15 |
| | tantivy | 2,452-3,689 | 967-1,513 | 4,499-6,161 | 14-20 |
| | SeekStorm | 5,374-6,338 | 1,572-2,248 | 7,665-10,338 | 363-485 |

Against tantivy's best pass, Lockstep's worst is 2.7, 2.0 and 3.1 times as fast at 1.5 million documents, and
8.2, 4.8 and 6.7 times at 12 million. For part numbers the ranges overlap: Lockstep's best and its median are
no slower than tantivy's, and its worst is 1 µs slower than tantivy's best.

## Where the work differs

Both peers require every word, rank by BM25, and expand no prefixes, plurals, splits or typos. They count
matches only with facets. Lockstep also parses the request, counts to 1,000, and checks each document's
checksum. For a part number, tantivy looks up one exact term, while Lockstep also finds other spellings, longer
numbers and mentions. SeekStorm matched a number as words, and returned only 0.6-0.7 hits for each.

## tantivy again, 02995a51

The harness is now in [experiments/peers](../experiments/peers), with the configuration above. Its texts are a part's name, or its category with the brand or a word of the
description. Names repeat, which helps Lockstep's caches of frequent words; its result cache was off. The engines alternated on one core of an AMD EPYC without AVX-512, while two
other benchmarks used the remaining cores. Lockstep had profile-guided optimization, and tantivy thin link-time optimization.

| 12 million documents, µs | Words | With a vehicle | With two facets | Complete part number |
| --- | --- | --- | --- | --- |
| Lockstep | 359, 327, 359 | 206, 152, 219 | 548, 512, 482 | 22.0, 16.2, 17.1 |
| tantivy | 3,103, 3,739, 3,776 | 1,258, 1,236, 1,368 | 4,768, 4,364, 4,501 | 20.0, 19.1, 19.8 |

Against tantivy's best pass, Lockstep's worst is 8.6, 5.6 and 8.0 times as fast on text. Part numbers are level. The requests differ from those above, so the tables do not compare the releases.
