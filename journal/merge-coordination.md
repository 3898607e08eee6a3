# Dividing merges among replicas

Every replica runs the same merge at the same moment, and the outputs are identical files. Commit `0a59487` has two alternatives behind `--merge-strategy`. Both order the voters by a hash of the merge, and apply from 128 MiB of input.

- **Staggered:** two voters merge at a time.
- **Copied:** two voters merge. The others download each file on which both agree, and build the rest themselves.

Five nodes shared one 8-core machine and its loopback interface. A 300 MB task doubled an index to 1.2 million documents, whose merge wrote 606 MB. CPU time is that of all five from the end of the task to the end of the last merge, in three alternating runs. Every run ended with identical files and passed `cluster verify`.

| Strategy | CPU, core-seconds | The last replica has merged after, s |
| --- | --- | --- |
| **Independent** | 27.4, 27.9, 27.7 | 4.6, 5.0, 4.8 |
| Staggered | 27.5, 29.7, 29.8 | 11.0, 10.6, 11.4 |
| Copied | 15.5, 20.3, 18.4 | 8.8, 10.0, 9.2 |

The task itself cost 100-108 core-seconds in every run.

Independent merging stays, and the other two were removed:

- Staggering saves nothing, and more than doubles the time for which some replica answers from the unmerged segments. A merge uses only spare CPU time, so there is little to spread. Its one real gain, that a merge which crashes does not end all replicas at once, is covered by counting crashes.
- Copying saves a third of the merge on loopback, which is 7% of the task and its merge together, and doubles that time too. Between hosts, receiving 107 MB/s was measured to take 2.5 cores. These 606 MB would then cost 14 core-seconds at normal priority, against 5.5 of spare time to build them. That figure is derived: the strategies were not run on separate hosts.

With independent merges, a builder's fault stays on its own replica. The fault tests kill a replica during a merge, which it then repeats, and give one a wrong text file with a valid checksum, which the comparison of sampled queries exposes.

Copying would win on a network with cheap receives and many replicas. The task's own segment costs four times as much as this merge, so it would be the first thing to copy there.
