# Versions, full feeds and the order of documents

## Problem

A feed can be older than a change before its upload ends, or be sent twice. It then reverts prices and restores deleted parts, and no order of registration can prevent that. A replacement also moved its document to the end, so a job that repriced pages of a listing missed 500 of 1,000 parts.

## The rule

A first draft kept one version for each document and a tombstone for each deletion. A model that delivers every set of up to four writes in every order showed that it differed from version order in 8,518 of 22,620 sets with deletions, and in 57,850 of 111,150 with full feeds. The rule that was built has a version for each top-level field and a floor for each id, and differs in none. `tests/engine/versions.rs` repeats that comparison on the engine for 240 seeded sets.

The model placed a deletion just above its version. The engine does not: a truncated feed and the complete one after it can have the same newest version, and the dropped parts must return. So arrival breaks every tie.

## Where versions live

| Option | Result |
| --- | --- |
| One table from ids to versions for the whole index | Not built. A price list would write millions of entries to a second structure with its own merges |
| A trailer on the stored JSON | Not built. Every reader of documents would have to strip it |
| **A stamp beside each document and patch**, and a table for absent ids only | Merges carry stamps without knowing them |

Three things keep stamps rare or small:

- A document whose fields all have the version in its attribute has no stamp. That covers every ordinary `POST`, and is also what "restart from the stored value" means. A restart only raises a generation number.
- A full replacement at version V would give every row a new stamp each night. The index records V instead, and every stored version counts as at least V, so unchanged rows write nothing. A filtered feed or a `PUT` feed cannot use this, and writes a patch with only a stamp for each row.
- Field versions are run-length encoded in document order, without keys.

## A time that the task does not have yet

A write without a version takes its `enqueuedAt`, but a large one is prepared before it is registered.

- Resolving it in the applier would stall every later price change.
- The time at which a node received it is known earlier, but depends on that node's clock.
- **Built:** its stamps hold a token derived from the payload's hash, and applying the task stores the token's time in the floor table. A later write to the document replaces the token by the time.

Tokens never expire, so only payloads of 32 KiB or more get one. The same payload has the same token when it is sent again, which is harmless, because it writes the same fields again.

## Filtered feeds

The floor of a filtered feed covers absent ids whose document matches the filter. Filters run on columns, and a new document has none. Its chunk therefore builds a segment with only filterable columns, and only for new documents that are older than some feed's floor. A rebase uses the same segment to evaluate a deletion's filter on the changed documents, because binding a filter to a large segment can scan its dictionaries.

## One rebase

Uploads, deletions by id, deletions by filter and full feeds had three ways to reuse a preparation. They now have one: resolve the conflicts against the old version and subtract that, then resolve them against the new one and add it.

- **Found by reading:** a prepared patch stays in the column overlay when its row turns out to be outdated, because a later patch replaces only the fields that it has. Before versions, the repeated row always wrote those fields again. Such a document now moves to a new segment.
- A failure is a result too. A prepared task that fails keeps its first failing row, or its count of new fields, and the batch checks only the conflicts.

## Order in the digest

A hash of each id with its sequence cannot be computed before the task has its first sequence. The digest adds up each id's hash times its sequence, which is linear, so the batch adds one product.
