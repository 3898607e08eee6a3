# The optimized build

## Problem

A search's profile is flat, and much of it is branches and instruction cache misses ([search-overheads.md](search-overheads.md)).
A prototype gained 13% from profile-guided optimization, and 4% from fat link-time optimization with one codegen unit and x86-64-v3.
Users must get the build that the published figures have.

## Design

`deploy/build-optimized` builds an instrumented server, trains it with `lockstep-bench`, and builds it again. The archive and the
image call it. It is 62 lines, and neither `cargo build --release` nor the tests need it.

| Question | Chosen | Rejected |
| --- | --- | --- |
| The profile | Recorded in each build | A committed file, which is binary and stops matching with each edit or compiler |
| The training | The server over HTTP, on three schemas and settings profiles, with loads, updates and merges | The engine in process, which would mark the request path and indexing as cold |
| The instrumented build | Thin link-time optimization, in the same Cargo profile | Fat: its link was stopped after 10 minutes of CPU time. Another Cargo profile changes the symbol names |
| The instruction set | The target's baseline, since the vector kernels are selected at run time | x86-64-v3, which older processors cannot run. `RUSTFLAGS` still selects it |

## Result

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
