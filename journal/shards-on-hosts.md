# One index of 200 million documents

## Question

Do 8 partitions of 3 members load 200 million documents faster than one node would, and answer 12,000 searches/s at a p99 of 30 ms
beside the update stream, through the loss of a host and of a zone? One machine holds neither the 300 GB of replicas nor the
tail of a fan-out between hosts.

Does the fan-out with batched calls and a load-aware choice of members remove the tail and the collapse of the first run? Both
builds run alternately on the same 27 hosts, with 60 million documents, which load in a third of the time.

Do search throughput and load rate grow linearly with whole indexes on 1 to 8 shards, and do they serve the reference catalog of
60 million documents? Small members answer that, since only the ratio matters.
