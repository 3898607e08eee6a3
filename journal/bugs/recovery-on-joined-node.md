# A recovery on a joined node left the founders to form a second cluster

**Found by** an independent model tester of the operator's tools.

**Symptom.** Three founders had grown to five voters. After `restore` or `cluster recover` on a joined
node, the others were started with their usual commands, as documented. Four nodes formed an empty
cluster, acknowledged uids 0 and 1 again, and answered `minTaskUid=1` without the recovered parts.

**Cause.** Empty founders ask only the nodes in their `--peers`, which do not include a joined node.

**Fix.** Both commands read the old membership, from the generation or from the survivor's log. They
refuse if it has founders that do not list the node, and of which none uses `--join`. The error names
the founders, and the `--join` that the other nodes need. `--others-use-join` confirms that change,
which the command cannot observe. A node with a new `--peers` list and no `--join` is not refused, so a
test restore and the recovery of a forked history work as before.

**Rejected.** Letting the recovered node announce itself to the old addresses: the founders form a
cluster within 50 ms, and also during a partition.

**Tests.** `recovery_on_a_joined_node_is_refused_until_the_others_use_join` and
`only_a_node_that_the_founders_do_not_list_is_refused`.

**Cost.** One more step on a joined node.

**Second fix.** An independent model tester of the fix removed `--join` from the added node's command. Its
`--peers` list was then new, so the check was skipped. It now also applies to a node with an old member's
name and address. Test: `only_a_node_that_the_founders_do_not_list_is_refused`, whose case for this
expected the bug.

**Third fix.** A reviewer who read the check saw that a joined node with new flags and a new address still skipped
it. On real processes the founders then acknowledged uids 0 to 2 beside the recovered node's 1000001. The check now
applies whenever `--peers` has the name of any old member. A separate copy under a joined node's name cannot be told
from that, so it needs another name, which the error says. The same test expected the bug in this case too.

**Fourth fix.** An independent model tester restored on a node that had joined after the newest generation, and got
two clusters. `--follow` now records each change of the members in the file `owner`, and `restore` uses the newest
list, also with `--until-task`. Test: `restore_knows_a_member_that_joined_after_the_generation`.

**Open.** An independent model tester of the core restored a backup that was taken without `--follow` before the node
joined, with `--join` removed and only that node in `--peers`. The emptied founders formed a second cluster. No file
of the backup names the node, so the command has exactly the inputs of a separate copy under a new name, and a refusal
would also refuse every test restore. The expected failure is
`restore_knows_a_member_that_joined_after_a_backup_without_an_archive`.

A second review found no safe default either. The old nodes are stopped in both cases, so asking them shows nothing.
A required flag would refuse every restore onto new machines that 0.2.0 accepts. A separate copy must not attract the
old nodes, so it cannot announce itself. `restore` now prints that it has created a separate cluster, and that the old
nodes need `--join`. That is no fix. Test: `only_a_restore_under_new_names_reports_a_separate_cluster`.

**Later.** [restore-checks.md](../restore-checks.md) settles the open part.
