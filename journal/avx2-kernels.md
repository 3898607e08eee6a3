# Kernels for processors without AVX-512

## Problem

The profiles that guided the kernels were flat, and came from processors with AVX-512. The first profile at 60 million documents came from an
EPYC with only AVX2, and there decoding and intersecting posting lists took 25% of the server and rows 9%. All but three kernels had fallen
back to their portable versions, which are compiled for baseline x86-64, so even a bit count was a dozen instructions. Such processors are
common: AMD before Zen 4, and Intel's desktops. The decoder and the row kernels also needed VBMI2, which Skylake and Cascade Lake lack.

## Design

| Kernel | AVX2 version |
| --- | --- |
| Unary decoding, set bits, compressing lanes and selected rows | One table of the positions of each byte's set bits, 2 KiB, and whole-vector stores |
| The low bits of Elias-Fano entries | Two 16-byte loads, a byte shuffle and a variable shift for eight entries |
| Bitmap probes | Gathers, with the prefetches of the AVX-512 version |
| Sorting and merging | The same bitonic network on eight lanes |
| Membership in a sorted array | Eight values among 16 members in each step instead of 8, and padded vectors instead of a scalar tail |
| Range tests and counts of rows | Comparisons of 32 one-byte codes |

`instruction_set.rs` selects one level for all kernels, and the tests run each level that the processor has.

## Result

`examples/time_searches.rs` on 20 million documents in 13 indexes, on a busy Xeon with `LOCKSTEP_MAX_VECTOR_BITS`. Four runs of each, with
equal response checksums. Processes differed by 15% in complete part numbers, which use no kernel, so each ratio is divided by that one.

| Time against AVX-512 | The mix | Prefixes | With facets | Category pages |
| --- | --- | --- | --- | --- |
| Portable | 1.28 | 1.43 | 1.39 | 1.22 |
| AVX2 | 1.04 | 1.07 | 1.05 | 1.03 |

The portable row overstates the old cost, which had AVX2 for array membership and BMI2 for probes. On the EPYC, a server with 5 million
parts took 346 and 379 µs for each search, against over 403 and 438 for 7761dc8 ([method](optimized-build.md#the-profile-in-every-release-build)).
That includes the 4% of [earlier changes](search-overheads.md). The storefront mix on 1 million listings gained nothing.

## Second pass

On the EPYC, array membership and bitmap probes were still the two largest functions. The compiler had turned their load, blend and store
into a masked store, which AMD microcodes. An empty `asm!` now prevents that. The table has ns for each of the documents that are tested against
lists of 1.7% of 8 million, on the busy Xeon with AVX2. Its speed varied by half between runs, and the first row is from a slow one.

| Entries for each tested document | 1 | 4 | 8 | 16 | 32 | 100 |
| --- | --- | --- | --- | --- | --- | --- |
| Decode and merge, first version. Scalar probes took 13-16 in that run | 3.1 | 7.2 | 13.8 | 25.9 | 49.7 | |
| **Decode and merge**, without the masked store and bounds checks | 2.1 | 4.1 | 7.1 | 13.8 | 22.6 | 52 |
| **Scalar probes** | | 8.3 | 8.4 | 8.7 | 10.3 | 14.1 |
| AVX2 probes: gathers around a scalar stage with BMI2 | 6.2 | 6.2 | 6.1 | 7.0 | 9.0 | 17.1 |

The AVX2 probes gain at most a quarter in a narrow range, and gathers are slower on the processors that would run them. The commit
"Probe Elias-Fano lists with AVX2" has them, and the next one removes them. Scalar probes now start at 9 entries instead of 12. Decoding in chunks
that fit the level 1 cache was 5-10% slower.

Arm processors still run the portable versions.
