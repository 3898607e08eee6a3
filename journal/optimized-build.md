# The optimized build

## Problem

A search's profile is flat, and much of it is branches and instruction cache misses ([search-overheads.md](search-overheads.md)).
A prototype gained 13% from profile-guided optimization, and 4% from fat link-time optimization with one codegen unit and x86-64-v3.
Users must get the build that the published figures have.

## The first design

`deploy/build-optimized` builds an instrumented server, trains it with `lockstep-bench`, and builds it again. The archive and the
image call it. It is 62 lines, and neither `cargo build --release` nor the tests need it.

| Question | Chosen | Rejected |
| --- | --- | --- |
| The profile | Recorded in each build | A committed file, which is binary and stops matching with each edit or compiler |
| The training | The server over HTTP, on three schemas and settings profiles, with loads, updates and merges | The engine in process, which would mark the request path and indexing as cold |
| The instrumented build | Thin link-time optimization, in the same Cargo profile | Fat: its link was stopped after 10 minutes of CPU time. Another Cargo profile changes the symbol names |
| The instruction set | The target's baseline, since the vector kernels are selected at run time | x86-64-v3, which older processors cannot run. `RUSTFLAGS` still selects it |

### Result

Both builds of one commit ran at once on the same four cores of a busy machine, and each received the same requests over HTTP.
The figure is the ratio of the servers' CPU times, in one load and three search runs of 15 s without updates. No answer was wrong.

| Catalog | Searches | Loading it |
| --- | --- | --- |
| 3 million parts with `partNumberAttributes`, 3,000 searches/s | 0.778-0.788 | 0.891 |
| 1 million listings under default settings, 600 storefront requests/s | 0.824-0.837 | 0.845 |

The seed differs from the training's, but the generator is the same, so other traffic may gain less. The two optimizations were
not measured apart. The binary shrinks from 81 to 50 MB. The script took 65 minutes of CPU time, against 41 for the plain build,
and the last link runs on one core for about 9 minutes. The image has not been built with it.

Against release 0.3.0, with the result cache off, the optimized build's ratios on the parts were 0.761-0.779 and 0.902. So the
plain build of that commit was only about 1% cheaper for each search than 0.3.0, although its engine takes 6% less in process on a
larger catalog. That gap is not explained.

## The profile in every release build

The first design left `cargo build --release` and `cargo install` without the gain, and those are what most users run. The profile
is now committed, and `.cargo/rustc-with-profile` applies it. `deploy/build-optimized` and the `dist` profile are gone.

| Obstacle | Solution | Rejected |
| --- | --- | --- |
| `-C profile-use` needs an absolute path, because Cargo compiles each dependency in its own directory | A compiler wrapper, whose path Cargo resolves from the configuration file | `rustflags`, which also reach debug builds and build scripts; `profile.rustflags`, which is unstable |
| Symbols depend on `-C metadata`, which changes with the selected packages and features | The wrapper replaces it by the package's name and version | A profile for each command line |
| The name of an internal function includes its codegen unit, and an edit can renumber the 16 units | One unit for each crate | |
| Code that the training never ran is optimized for size | `--sparse` omits those functions, so they are optimized as before | |
| The loops of indexing set the threshold of hot code: 393,000 executions, against 100,000 searches | Searches are recorded apart and weighted 20 times | |
| One processor runs one version of each vector kernel | The training runs with `LOCKSTEP_MAX_VECTOR_BITS=256` too | |
| The file is 6.5 MB, or 1.3 MB in git for each recording | Accepted | |

A function whose control flow has changed since the recording loses its counts, and is optimized without them. Nothing reports
that, so **the profile must be recorded again before a release**, and after its version number is set.

`experiments/compare-builds` ran five servers at once on two cores each of an otherwise idle AMD EPYC without AVX-512. The figures are
µs of server CPU time for each search, with the update stream. The profile was from f1e084fe, so it lacked the AVX2 kernels and a dozen
later commits. The seeds differ from the training's, but the generator is the same. No answer was wrong.

| Build | 5 million parts, 4,500 searches/s, two runs | Their load, CPU s | 1 million listings, 900 requests/s, one run | Build time, s |
| --- | --- | --- | --- | --- |
| 7761dc8. It was overloaded and failed 1% and 8% of the parts' searches, so it costs more than shown | 403, 438 | 144, 144 | 1,060 | |
| 16 units without the profile, with the [AVX2 kernels](avx2-kernels.md) | 346, 379 | 136, 139 | 1,069 | 285 |
| One unit with the profile | 287, 290 | 114, 131 | 928 | 551 |
| The same for x86-64-v3 | 289, 287 | 114, 131 | 894 | 552 |
| **The profile, with Ext-TSP block placement, split functions and one section for hot code** | 284, 283 | 115, 133 | 895 | 555 |

The five builds also ran at once, on 32 cores. The cost is that time: the largest crate is compiled on one core. x86-64-v3 gains nothing
on parts, and would exclude older processors. Fat link-time optimization was not measured with this profile, and took 9 more minutes before.

The committed profile was then recorded from 40f91a33. Its training also has NDJSON and CSV uploads, compressed responses, phrases, `distinct`,
sorting with text and the other read routes, whose branches would otherwise count as cold. It has one node, so shards and replication are
untrained. No build was timed on traffic that the training lacks. A recording takes 26 minutes of CPU time to compile, and 6 minutes to run.

The profile was recorded again from 14fd3b24, after the feed pipeline and the part number rules had changed hot functions. Two of its four runs of updates lost a task to
[the driver's bug](bugs/benchmark-ended-at-overtaken-write.md). The instrumented server loads a catalog no faster on eight cores than on four, probably because its threads share the counters.
