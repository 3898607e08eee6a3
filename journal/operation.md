# Installation, limits and input checks

The manual was run step by step against release binaries, and each limit was tried at its real size.

## Memory of large responses

The limit of 1 GiB counted only finished responses. Every executing search could also hold 512 MiB,
and there are two per core. A multi-search of 1,000 queries with 1,000 hits of 500 bytes needs only a
search key. The tests had missed it, because they run with one search permit.

| 32 such requests, 32 permits, 6 GiB data limit | Result | Peak heap |
| --- | --- | --- |
| Before | The node aborted | 4,198 MiB |
| One budget for all responses being rendered, released when a request returns | 32 refusals | 1,830 MiB |
| The same, released in the atomic update that refuses | 2 answers and 30 refusals | 1,613 MiB |

Wrong guess: that some requests would survive in the second design. A refused request frees its
buffer before it returns, and all others reached the full budget meanwhile. The reservation is
thread-local, because passing it down would change every function that writes JSON.

## Limits at full size

One node on two cores with a data limit of 6 GiB. The heap is the peak of `RssAnon`, and includes
what earlier rows left.

| Limit | Just below | Far above | Peak heap |
| --- | --- | --- | --- |
| Payload | 1.065 GB: applied in 8.3 s | 10 GiB as gzip: 413 in 2.8 s | 346 MiB |
| Documents in a payload | 20 million: applied in 19.2 s | 60 million: 413 in 2.7 s | 1,458 MiB |
| CSV as JSON | | 20 GB: 413 in 0.4 s | 426 MiB |
| Response | 525 MB: 0.8 s | 1,065 MB: 400 in 0.2 s | 848 MiB |
| Unread responses | 2 of 450 MB are held | 18 more: 503 | 2,540 MiB |
| Fields in an index | 65,535: applied | 655,350: the task fails in 2.2 s | 419 MiB |
| Ids to delete | 16 million in 32 MiB: 4.7 s | | 682 MiB |
| Connections | 19,900 | Only with a lower limit: the machine allowed 20,000 files | 531 MiB |

## A row of totals in CSV

Of 284 variants of five sample files, sent through HTTP and through `lockstep import`, one kind was
misread silently: a row of totals whose label is in the id column became a document.

| Option | Verdict |
| --- | --- |
| Skip the row | A false match would lose a document silently |
| Refuse a row whose numbers are the column sums | Matches `A,1 B,2 C,3`, and needs state across rows, which replicas convert in parallel |
| Refuse a row with a known label, no other text and no other id | Chosen. `Total` is also a brand of oil, but such a row has a name or an id |

A label in another language than the listed ones still loads if it is a valid id.

## Recovery as root

`restore` and `cluster recover` replace the log and the task store. Run as root, as the systemd unit
requires, they left files that the node could not open. They now give their files the owner of the
data directory. Dropping privileges instead would lose access to the backup, whose mode is 0700.

## OpenAPI schemas

Tasks, batches, keys, indexes, settings and the cluster status derive their schemas from the types
that the handlers use. Search bodies have no such types, because they are written directly as bytes.
Their schema types replaced the lists of parameter names in the route table, and a test sends every
declared field and validates the responses with undeclared fields forbidden.

## Tests on two cores

A fresh clone passed `cargo test --workspace` on two cores of a loaded machine in 2,058 s: 875 s to
build and 978 s for the fault tests, which then run one cluster at a time. No test had to change.

## Idle connections during a shutdown

The rolling restart test lost one search while the whole machine stalled for a second. The history
fits a request on a pooled connection that the node had just closed as idle, 250 ms after its listener;
the client was stalled too, so the order is not proven. HTTP/1.1 cannot close an idle connection without
that race. Idle connections now stay open for 2 s, during which each response closes its connection, so
the race needs a connection that is unused for that long and then used at the moment of closing.
