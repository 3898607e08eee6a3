# Journal

Each entry records one design decision: the problem, the options with their numbers, and the wrong guesses.
Entries describe the code at their time. [bugs/](bugs) has one entry for each fixed bug.

| Topic | Entries |
| --- | --- |
| Consensus and membership | [raft-library](raft-library.md), [log-store](log-store.md), [peer-transport](peer-transport.md), [peer-master-key](peer-master-key.md), [failover](failover.md), [degraded-leader](degraded-leader.md), [disk-loss](disk-loss.md), [disk-trust](disk-trust.md), [unverified-quorum-timeout](unverified-quorum-timeout.md), [scale-out](scale-out.md), [repair](repair.md) |
| Writes | [task-state](task-state.md), [task-listings](task-listings.md), [write-order](write-order.md), [leader-time](leader-time.md), [write-overload](write-overload.md), [small-writes](small-writes.md), [small-write-limit](small-write-limit.md), [change-log](change-log.md), [payload-store](payload-store.md), [orphan-payloads](orphan-payloads.md), [result-confirmation](result-confirmation.md), [write-throughput](write-throughput.md), [upload-ids](upload-ids.md) |
| Replicas and backups | [read-leases](read-leases.md), [read-routing](read-routing.md), [slow-replicas](slow-replicas.md), [retention](retention.md), [rejoining](rejoining.md), [mapped-pages](mapped-pages.md), [backup-archive](backup-archive.md), [restore-checks](restore-checks.md), [s3-backups](s3-backups.md) |
| Shards | [partial-searches](partial-searches.md), [shard-decisions](shard-decisions.md), [shard-facts](shard-facts.md), [shard-layout](shard-layout.md), [shard-promise-check](shard-promise-check.md), [shard-reads](shard-reads.md), [shard-writes](shard-writes.md), [shards-on-hosts](shards-on-hosts.md) |
| Indexing | [csv-readings](csv-readings.md), [import-values](import-values.md), [versions](versions.md), [dotted-key-undo-log](dotted-key-undo-log.md), [preparation](preparation.md), [early-preparation](early-preparation.md), [preparation-admission](preparation-admission.md), [lock-order](lock-order.md), [bulk-indexing](bulk-indexing.md), [changed-fields](changed-fields.md), [overlay](overlay.md), [document-store](document-store.md), [merges](merges.md), [merge-coordination](merge-coordination.md), [file-reuse](file-reuse.md), [index-size](index-size.md), [heap](heap.md) |
| Text search | [text-index](text-index.md), [text-rules](text-rules.md), [term-lookups](term-lookups.md), [term-expansion](term-expansion.md), [intersections](intersections.md), [part-numbers](part-numbers.md), [ranking](ranking.md), [relevance](relevance.md), [hit-rendering](hit-rendering.md), [result-cache](result-cache.md), [search-overheads](search-overheads.md), [search-rules](search-rules.md), [avx2-kernels](avx2-kernels.md) |
| Filters, facets and prices | [columns](columns.md), [element-filters](element-filters.md), [row-table](row-table.md), [facets](facets.md), [storefront-facets](storefront-facets.md), [storefront-tail](storefront-tail.md), [search-caches](search-caches.md), [price-lists](price-lists.md), [vehicles](vehicles.md), [ranges-and-groups](ranges-and-groups.md) |
| HTTP and operation | [http-search-path](http-search-path.md), [allocation](allocation.md), [other-routes](other-routes.md), [extreme-requests](extreme-requests.md), [token-claims](token-claims.md), [load-balancer](load-balancer.md), [operation](operation.md), [thresholds](thresholds.md), [core-scheduler](core-scheduler.md), [search-affinity](search-affinity.md), [webhooks](webhooks.md), [postgresql-follower](postgresql-follower.md), [usage-reports](usage-reports.md) |
| Upgrades | [migration](migration.md), [rebuild](rebuild.md), [previous-release-only](previous-release-only.md), [upgrade-fixtures](upgrade-fixtures.md), [versions-of-release-0-2](versions-of-release-0-2.md) |
| Verification | [simulation](simulation.md), [fault-harness](fault-harness.md), [flaky-tests](flaky-tests.md), [process-tests-in-the-simulator](process-tests-in-the-simulator.md), [mutation-testing](mutation-testing.md), [promise-check-0.2.0](promise-check-0.2.0.md), [promise-check-0.4.0](promise-check-0.4.0.md), [promise-check-features](promise-check-features.md), [integration-trial](integration-trial.md), [sdk-compatibility](sdk-compatibility.md), [meilisearch-comparison](meilisearch-comparison.md) |
| Benchmarks | [main-job](main-job.md), [where-the-time-goes](where-the-time-goes.md), [full-scale](full-scale.md), [catalog-timings](catalog-timings.md), [embedded-peers](embedded-peers.md), [first-release-figures](first-release-figures.md), [second-release-figures](second-release-figures.md), [optimized-build](optimized-build.md) |
