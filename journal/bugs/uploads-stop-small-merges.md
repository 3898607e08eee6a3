# Overlapping preparations stopped the merges of their index

**Found by.** An independent model tester of overload.

**How it showed.** One node on 2 cores served searches at 15% of its capacity, 200 small additions a second and 5 uploads of 380 KB a second. After a
burst of 12 s, the index kept 220-384 segments, and 46-63% of the searches failed 10-30 s later.

**Cause.** A preparation that had run for 50 ms pinned every segment. Beside searches the pins overlapped without a gap. Small merges left out all pinned
segments, and each large merge waited 10 s for the pins and had 1/32 of the cores. More segments made searches and preparations slower, which kept the node saturated.

**Fix.** A merge of more than 4 small segments is *urgent*: it has the share of a preparation, and only a large merge waits, and only for a large preparation.
A small merge leaves out at most 8 pinned segments. Segments under 64 KiB are not pinned, and merges of under 256 KiB start without waiting for a core.

One run of each variant, at 1,900 searches/s on two otherwise idle cores. The counts of segments are means over the last 20 s.

| Urgent above | Pins spare tiny segments | Short merges start at once | Other change | Segments | Failed searches |
| --- | --- | --- | --- | --- | --- |
| 8 | No | No | | 24 | 10%, and 11-24% in three earlier runs |
| 4 | Yes | No | | 25 | 4% |
| 4 | Yes | No | Urgent small merges have half of the cores | 16 | 4% |
| 4 | Yes | No | Tiny segments merge first | 23 | 6% |
| **4** | **Yes** | **Yes** | | 16 | 3% |
| 4 | Yes | Yes | Tiny segments merge first | 12 | 0% |
| 8 | Yes | Yes | Tiny segments merge first | 19 | 8% |
| 4 | Yes | Yes | The same, and large merges keep 1/32 | 72 | 24% |

Wrong guess: that bounding the pinned segments would suffice, which is the first row. Each upload makes a merge of 50,000-100,000 documents due, which
counts as large. It reads the segments as they were when it was planned, so the backlog of small merges at that moment stays until it ends.

Merging tiny segments first was dropped. Its gain is within the noise, and under thousands of writes a second no other small merge would run.

**Tests.** `overlapping_preparations_stop_no_small_merges` and `a_large_merge_of_many_small_segments_has_a_larger_share_and_waits_only_for_large_preparations`.

**Cost.** More preparations are rebased or repeated, and short merges can take up to one core beyond the share of background work.

**What remains.** The case that showed the bug allows 10% of failed searches, and **does not pass reliably**. The final build had 5-34 segments in seven runs, and
5%, 11%, 11%, 13%, 14%, 15% and 53% failed. Other processes used the node's cores in at least four of them, and searches failed even before the burst in three. It has
not run three times on idle cores.

The node recovers slowly: 10-30 s after the burst, uploads still wait about 10 s, and 6% of them get 429, against 63-70% before. Merges and preparations
share a quarter of the cores, and the merge policy rewrites up to 32 documents for each new one. A large merge still waits for a preparation of 8 MiB or more,
and the segments that join it wait too.
