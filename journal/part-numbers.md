# Part numbers: three rules instead of special cases

## Problem

In release 0.3.0 a part disappeared while its number was typed. 700 real numbers among 35,316 (Rebrickable's
LEGO parts and PCPartPicker's model numbers) were typed key by key in 2,937 spellings:

| Spellings in which | `sku`, default settings | `partNumberAttributes` | Now, both |
| --- | --- | --- | --- |
| The part disappeared | 46 | 11 | 0 |
| The complete number was not first | 37 | 0 | 0 |

There were two causes. An attribute named `sku` had its own, weaker rules. And keys lacked leading zeros, which
padded keys, literal heads and up to 60 prefixes per query repaired for some spellings each.

## Decision

The rules are in [the manual](../docs/search.md#part-numbers). The index has each suffix as written, and again
without leading zeros if that differs. A query without leading zeros is a plain lookup. Any other walks the trie and
forks where a value may have more zeros. The term of a whole value ends in its zero count and a hash of its
spelling, so each degree of equality is a prefix of it.

| Option | Result |
| --- | --- |
| Look up the prefix without zeros, and check the stored documents | Not built: `009` has every number that starts with 9 as a candidate |
| Index every choice of dropped zeros | Not built: the count is a product over the runs of digits |
| Suffixes only as written, and a walk for every query with a digit | Built. It removes four lines and 2 of 486 bytes per document, and searches for numbers took 7-15% more CPU time. The whole mix was equal within the noise |
| **Both forms, and a walk only for leading zeros** | Below |

## Cost

Thousands of instructions per search by cachegrind, in `time_searches` on a million documents after 300 updates.
The new build also has the new tokenizer. Instructions omit cache misses; three alternating runs of CPU time on a
loaded machine agreed, relative to the pages without text in the same run.

| Search | `partNumberAttributes` | Default settings |
| --- | --- | --- |
| Complete number | 324 → 272 | 369 → 299 |
| Partial number | 675 → 611 | 1,846 → 1,418 |
| Unknown number | 961 → 901 | 1,651 → 1,400 |
| Prefix | 1,743 → 1,755 | 1,709 → 1,708 |
| Typo | 2,285 → 2,297 | 2,262 → 2,282 |
| Words with a vehicle | 1,138 → 1,147 | 1,131 → 1,142 |
| The whole mix | 1,225 → 1,220 | 1,327 → 1,287 |
| Generating and indexing a document | 171.7 → 172.2 | 203.9 → 208.7 |
| Bytes per document | 487 → 486 | 585 → 540 |

nDCG@10 on the test half of WANDS is 0.743. No request is refused.

**The source grew by about 95 lines, against a goal of less.** The query side lost 97 and the ranking model 56, but
the walk adds 91, and the repairs below the rest. A walk by repeated prefix lookups would be about 80 lines
shorter, and was not built because its cache misses would not overlap.

## Where the three rules alone were wrong

| Case | Addition |
| --- | --- |
| `oem: "1K0615301 1K0615302"` and sentences lost their numbers as words | Such a value is also text, unless the setting lists its attribute. [text-rules.md](text-rules.md#regressions-found-by-a-second-comparison) extends this |
| `numberOfDoors` and `oemPrice` became part numbers | A later word of the name can cancel the earlier one |
| `1/2` was the complete number of the part `12` | A fraction or a lone decimal is first a size |
| `Bosch 0986494524` returned only a part that cites it | With a separate long word, all words decide |
| `NGK 462` lost the part on the way to `NGK 4629` | Partial matches count beside a neighbor that the document has |
| That made `0 492` match any part with `492` and a stock of 0, and unknown numbers 13% slower | A short piece never matches beside another number |

## Differences from release 0.3.0

25,630 generated requests ran on both builds and both settings. Samples of each kind of difference showed:

| Difference | Reason |
| --- | --- |
| Fewer hits by default, in 39% of the prefixes | The digits of a `sku` are no words, so `27LQ625S-P` no longer finds `GS27QC` |
| More hits | Suffixes match by default, and prefixes match beside a brand. With fewer than 20 complete matches, a few queries now allow missing words |
| Another order | The start of a number precedes its end, and equal zeros precede other zeros |
| Seven queries of one or two digits lost the title that they were cut from | `36` is the complete number of a part, so it is no prefix of `3693` |
| Three mistyped numbers lost the similar part | A different number is a different part |

`AB 01234` no longer finds `AB1234X`, because a query's zeros are never dropped. `M8x1.25` finds the `sku` `M8X125`.

## A year's first digits as a complete number

The storefront benchmark reported 10-15 wrong answers among 250,000 on one index of 6 million listings, and none at 2 million. The first
guesses were the work budget and the AVX2 kernels. But one part had the cross-reference `000000020`, so the keystroke `20` was a complete
number, and returned 3 hits of the 170 that its vehicle filter selects. That is the documented rule, which the benchmark's check lacked. It now expects
no hit for a keystroke of digits alone.

The rule is still poor for that shopper. Requiring three significant characters would not help `200`. Requiring the query's own spelling for
short numbers would, and is one more exception to the three rules. It was not built. The next section has the fix.

## A complete number keeps the other matches

**Rule.** The documents with all words of a complete number follow its matches. So a new part removes no hit that had every word without a typo,
unless the words are the scattered pieces of that number.

| Option | Result |
| --- | --- |
| Widen the verbatim mention to prefixes and to sizes with `x` | Not built: `NGK 4629` and `BMW E46` have their words in different attributes |
| Add all matches of the words as one more list of the one-term query | Not built: they would tie, and the seal `25x40x7` could follow a part with that price, stock and year |
| One query with both readings, and skip the words in segments that lack one | Not built: the words of a part break its ties, so its rank would depend on the segment |
| **Decide for the whole index whether another document has all words. If so, join both readings** | Chosen. Otherwise the answer is that of 0.4.0. The decision has a new key in an existing stage, so 0.4.0 can still decode it |

The matches of the number cover every term, and the others lose 5 more points. That keeps one ranking and one set of matches for facets.

The table has the CPU time of `time_searches` relative to the build before, on 1.5 million documents after 300 updates. Both programs ran at once on one core
of a loaded machine. Pages without text, which did not change, gave 1.01-1.05. Each pair is with `partNumberAttributes` and with default settings.

| Version | Complete number | Partial number | The whole mix |
| --- | --- | --- | --- |
| Look up the longest word first, and then the whole ordinary reading | 1.53; 2.45 | 2.70; 1.44 | 1.09; 1.13 |
| No part number for only some of the query's numbers, and one word at a time. For a short end, read few candidates | 1.32; 2.03 | 0.97; 1.04 | 1.00; 1.05 |
| **No such reading for eight characters in a part's own spelling** | 1.11; 1.15 | 1.04; 1.09 | 1.01; 1.02 |

Through HTTP, a server with the third version took 5-8% more CPU time per search of the reference mix in 11 runs, seven of them with both servers on one core.
But it also took 4-7% more for pages without text in eight of nine runs, and 8% less in one. The profile of those pages has 0.1% more in planning, and the rest
is spread over unchanged functions. Both were incremental builds without LTO, so about 1-2% is attributed to the rules. No release build was measured.

nDCG@10 on WANDS is unchanged: 0.741 and 0.743. Of 8,158 generated requests on WANDS and the two parts lists, 493 differ from release 0.4.0, and none lost the part
that it was cut from. Samples of each group showed only these rules: the order after one or two last letters, more hits after a complete number or a short end, fewer for `2.0`,
and `PRO3+` before `PRO3`. Equal numbers that also have the query in their title can change places, because its length now breaks their tie.

**Wrong guesses.**

- The groups of a number were expected to be rare words. Under default settings they are vehicle ids and stock levels, and `0 145 677 812` got hits of other parts.
  The third version is therefore a rule about answers too. A shorter number, or another spelling, still pays the 15-50 µs of the second.
- Any document with all words was expected to be harmless after the part. On PCPartPicker's lists, the complete `7K3000` then also returned a `7K4000` of 3000 GB,
  and `A320M-A` every A320M of Asus. So the pair of two joined pieces now proves the second, unless both are numbers as in `25-40-7`.
- One or two last characters were expected to start a part number rarely. `KLT.0` did in every search, and listed a tenth of all numbers in up to 5 ms.
  That list is still read if over one document in 2,048 has the other words and fewer than 20 have all.

