# Concurrent feeds of medium size exceeded a memory limit of 1 GiB

**Found** as a known issue without a script, and reproduced with eight concurrent full feeds of short CSV rows, each to its own index.

**Cause.** Only payloads of 32 MiB or more were prepared one at a time. Rows of 19 bytes take about 30 times their size on the heap.

**Fix.** [The leader admits](../preparation-admission.md) smaller preparations while 32 times their input fits in a third of its memory budget.
A node whose budget is under 768 MiB also prepares no upload early.

Peak heap of one node on four cores, with the budget of 512 MiB that a limit of 1 GiB gives it:

| Feeds | Before, MiB | With admission | With early preparation too, which is now off at this budget |
| --- | --- | --- | --- |
| One of 18 MiB | 587 | | 640 |
| Eight of 18 MiB | 2,085-2,175 | 694-726 | 956 |
| Eight of 8 MiB | 1,389 | | 490 |

**Tests.** `medium_writes_take_turns_under_a_small_memory_budget` and `a_node_with_a_small_memory_budget_prepares_no_prefix` in the simulator.

**Cost.** The eight feeds of 18 MiB took 10.3-12.8 s instead of 9.4-12.0. A write that exceeds the budget by itself still runs, and so do writes of different size
classes beside each other.
