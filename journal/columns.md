# Columns, filters and sorting

The prototype scanned plain columns. Facets (576 µs) and sorting (683 µs) were its slowest query kinds at 1.5 million documents, and both grow linearly. Facets are in [facets.md](facets.md). Later designs are in [row-table.md](row-table.md) and [element-filters.md](element-filters.md).

Times are thread CPU time from `examples/time_searches.rs` in `lockstep-search` (profile `profiling`, no LTO), on generated catalogs after 4,000 update tasks. The machine was shared, and one binary varied by a factor of two over minutes, so only alternating runs are comparable. Ranges cover three alternating runs unless stated. An "off" run disables one mechanism in a temporary build.

## Roofline

On this machine a dependent cache miss costs 265-460 ns and an overlapped one about 16 ns, so cost is the number of documents probed, provided that the probes overlap. Sorting a filter of selectivity `s` needs `20 / s` probes in value order, or about `4 s N` to evaluate and scan it. The worst `s` costs `sqrt(80 N)` probes: 175 µs at 1.5 million documents and 550 µs at 15 million. Counting up to `maxTotalHits` adds about 4,500 probes (70 µs) at any size.

## Format

Each column has a sorted dictionary, a bit-packed forward array and postings. Both directions are needed for the square root above.

| Forward array of a multi-valued field | Bytes per document, five columns |
| --- | --- |
| Offsets and one code per value | 33.4 |
| **Spans of consecutive codes, a single span inline** | 27.5 |
| None (estimate, not built: a facet would read every posting) | 24 |

The gain depends on arrays that are consecutive in sort order, as model years are.

Columns with many numbers also store eight cumulative bitsets (1 byte per document), so a range reads at most a sixteenth of the postings per bound. A text search with two ranges evaluated eagerly takes 1,520-2,047 µs with them and 4,415-6,153 µs without.

## Each change by itself

Mean µs per request.

| Change | Request | Documents | Off or before | On or after |
| --- | --- | --- | --- | --- |
| Test the filter while traversing the sort order; count only to the cap | Filtered and sorted | 1.5M | 632-733 | 99-198 |
| | | 15M | 6,549-7,132 | 655-794 |
| Defer unselective conditions to the text scan | Text with two ranges | 1.5M | 1,604-1,774 | 944-1,095 |
| | | 15M | 13,053-14,274 | 3,141-3,737 |
| | Text with `IN` of 1,000 | 1.5M | 5,500-6,049 | 2,781-3,425 |
| Share the bound between segments and layers | Filtered and sorted | 1.5M | 301-423 | 299-368 |
| Plan across segments, apply deletes last, mimalloc for CRoaring (measured together, two runs) | Filtered and sorted | 15M | 1,089-1,542 | 772-939 |
| Test sort keys in batches, and let the bound drive the scan (two runs) | Text, sorted | 15M | 10,189-13,310 | 5,983-8,049 |
| The same, as a second scan | Text, sorted | 15M | 9,829-14,254 | 4,165-5,631 |
| Traverse the largest run first | Filtered and sorted, all prices in the overlay | 1.5M | 3,669-4,386 | 684-764 |
| Prefetch the stored documents of a page | Mix | 1.5M | 338-351 | 335-353 |

The second scan cut the slowest sorted text search from 187-331 ms to 15-19 ms. The first version waited until no document could have a better text cost than the last hit. That lower bound is loose, so for `brake pad` it never happened. Now one scan looks only for better text costs, and another only at documents within the sort bound.

The prefetch gains nothing measurable on a 350 µs search; its expected gain is 9 µs.

### Counting a filtered and sorted search

Counting to `maxTotalHits` was 56% of such a search, most of it loads from the forward array at 30 ns each. Builds shared one core, at 1.5 million documents.

| Change | Filtered and sorted |
| --- | --- |
| Prefetch a batch's slots before reading them | 459 to 429 µs |
| Trust a layer's prefilter where it is exact, and build the result bitmap in one step (together) | 482 to 423 µs |
| Test ranges with the quantile bitsets first | 6% alone, but 2% after prefetching, and 2% slower for text with ranges. Removed |
| Select from the whole segment and subtract the deleted set, instead of intersecting with the live set | 1%, and 7% slower for text with a vehicle filter. Removed |

## Overlay

A hash map or a copy-on-write array makes updates cheap, but every filter and sort would then scan all updated documents. Instead, a batch of updates becomes a small column of the same format, and layers merge at a size ratio of 8. The other two were not built.

`examples/time_columns.rs`, price and stock, wall time of two runs, while the overlay grows to 470,000 documents:

| Update | Time |
| --- | --- |
| 50 changes | mean 144-204 µs, p50 78-103 µs, p99 1.3-1.9 ms, maximum 24-42 ms |
| 200,000 changes on one thread | 52-81 ms on an empty overlay, 120-139 ms on the large one |

A third run beside an index build had a mean of 297 µs and a maximum of 100 ms. The goal of staying under 1 ms at any size holds on average only: a task that triggers a large layer merge pays for it. Capping merges would make the layer count, and so every read, grow linearly.

In one run, the filtered and sorted search took 205 µs with almost no overlay, 208 µs with 3% of prices in it, 333 µs with 11% and 393 µs with 33%.

## Failures and bugs

- Row lookups in sparse layers were 44% of a profile, so a bucket directory looked like a sure gain. It measured 358-497 µs against 389-451 µs for exponential search. It is in commit `9e31bc2` and was removed.
- `andnot_inplace` of two array containers is scalar in CRoaring and took 23% of a sorted search that subtracted overlay layers. Layers now have a bitset prefilter, and the remaining subtractions use `andnot`.
- Planning each segment alone made the sort cost nearly linear (2.4 ms at 15 million), because each of five segments found evaluation cheaper than a full page of its own.
- Digit strings of any length first counted as numbers. Identifiers of 20 or more digits then rounded to one float and tied in ranges and sorting. They are text now.

## Result

Mean µs at commit `6219bb0`. Ranges cover three runs; single figures are one run. The mix misses its goal of 250 µs. Text ranking dominates its profile.

| Request | 1.5M | 15M |
| --- | --- | --- |
| Search mix | 341-419 | 1,462-1,676 |
| Filtered and sorted | 249-305 | 969-1,094 |
| Text with two facets | 582-715 | 2,994-3,416 |
| Text with a multi-valued facet | 1,669 | 9,008 |
| Text with a price facet | 1,719 | 15,709 |
| Text with `IN` of 1,000 | 2,653 | 7,219 |
| Fetch at a random offset | 78 | 187 |
| Facet search in `vehicles` | 660 | 4,645 |
| Federation over 40 indexes, 1.5M documents in all | 4,338 | |

An earlier run timed deletion by filter, as a whole task: 0.2-0.5 ms for 45 of 1.5 million documents, 59 ms for 300,000, and 919 ms for 3 million of 15 million.

## Updated indexes

Wrong guess about the method: `--updates 4000` ends just after a merge, with no deletes and almost no overlay, so the "updated" index hid the costs below. These figures apply 500 more tasks to it in the measuring process (3% deleted, two overlay layers). The 15 million have 1% deleted and one layer. Old and new ran at the same time on one core, on three cores, so that both saw the same load; all response checksums were equal. Sharing the core raises every time by about a third.

| Change | Request | Before, µs | After, µs |
| --- | --- | --- | --- |
| Weight each run's matches by its share; size the counting steps by the observed density; a rank directory per layer; read only a document's own run; no bitmaps between tested conditions (together) | Filtered and sorted | 473-551 | 295-341 |
| | The same with half of the prices in the overlay | 499-659 | 276-372 |
| | Mix | 225-265 | 218-257 |
| A hash table for string equality, a bitset for many codes (together) | Text with a vehicle filter | 290-335 | 278-323 |
| | Text with `IN` of 1,000 | 2,574-4,149 | 1,669-2,846 |
| Prefetch slots at a fixed distance instead of a batch first | Facets | 397-491 | 380-468 |
| | Facets, 15M | 2,672-3,462 | 2,435-3,048 |
| Apply unselective conditions to the text matches when facets are requested | Part number, range and facets | 1,050-1,262 | 550-767 |
| | Frequent words, range and facets (a loss) | 1,245-1,461 | 1,378-1,613 |
| The document set builder and `to_vec` instead of scalar conversions | Range and facets | 1,741-1,855 | 1,588-1,701 |
| Test a layer's share of the universe instead of reading its postings | Range and facets | 1,588-1,701 | 1,747-1,836. Removed |

The largest cause was an estimate. Summing the matches of all runs counted updated documents twice, so the first counting step fell short of `maxTotalHits` and the next was four times as long. The rank directory resembles the bucket directory that failed above, but it also answers membership, which had needed a roaring lookup.

With the changes of [facets.md](facets.md) and [document-store.md](document-store.md), and without those to text ranking:

| Request | 1.5M before | 1.5M after | 15M before | 15M after |
| --- | --- | --- | --- | --- |
| Mix | 267-290 | 241-263 | 860-892 | 801-835 |
| Filtered and sorted | 528-578 | 326-361 | 821-875 | 688-743 |
| Facets | 468-512 | 398-435 | 2,325-2,420 | 1,948-2,008 |

### Profile and roofline

Shares of the mix on the updated 1.5 million, 40,000 searches. Text ranking and term lookup are the other 74%.

| Part | Share | Bound |
| --- | --- | --- |
| Prefetching, decompressing and patching hits | 6.5% | About 240 scattered cache lines and 1,300 tokens for 20 hits: 4 µs at 16 ns a line, plus 3 µs |
| Projection and highlighting | 3.8% | Branches: about 10 members a hit, and the tokenizer |
| Counting and traversing for sorted searches | 4.5% | About 7,000 probes (estimated), 110 µs a search; measured 230 µs with the cache cold after other kinds |
| Facets: candidates, counts, merging, output | 5.3% | A quarter is first use of a word; the rest is rare derivations and 600 dictionary reads |
| Binding and evaluating other filters | 3.4% | One pass over a posting and the live set |
| Request parsing | 1.3% | Not optimized |

The bounds are estimates from the costs at the top of this file. Halving every row would shorten the mix by an eighth.

## Remaining linear costs

A selective conjunction intersects whole postings. `CONTAINS` and facet search read the dictionary. With `distinct`, or with `facets` and no query, every condition is evaluated on the whole segment. A work budget bounds each request.

The first charges followed from the size of the index alone. The stress generator showed what that misses on documents of several megabytes: a search took 205 s and a multi-search 431 s, with highlighting and `distinct` on long arrays at the top of the profile. Hits are now also charged for each byte read and tokenized and for each comparison of a token with the query, and `distinct` for each array element. These counts follow from the documents, so they are equal on all replicas.
