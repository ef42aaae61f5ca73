# A removal asks the disks
Status: current.

## The problem

`admin remove` ended a membership once no manifest named the node, and said that its directory could be deleted. But a manifest only says where files should be.
A [slow move](stranded-slices.md) could leave a slice only on its former holders, and a holder may lose a file without knowing it yet.

On five real processes we moved one slice from its three holders to a stopped node. Release 0.3.0 removed that node in 1.1 s, and the chart then got 503.
Now the removal was still refused after 60 s, and named the slice. It ended 1.3 s after the node was started again, and the chart was right.

## The options

Only the last was built as the rule. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Wait until no file is short of copies | That count rests on audits up to two minutes old, and a new leader has heard none. It is all that nodes of 0.3.0 can tell, so a cluster of their version uses it |
| Wait until the node has dropped its last surplus copy | A dead node cannot say, and every removal would take 30 s more |
| Have all three holders confirm every file | One lost file would forbid all removals. In a large cluster some new file's third copy is always on its way |
| Read every copy and check its checksum | It would read three times the node's share again. Copies are checked when they arrive, and by the scrub |
| **Each leader asks the node which files it has, and the holders whether they have those** | Chosen. It keeps no state, and waits only for what the removal could lose |

A node that does not answer may have any file. Each then needs two confirmed copies, as a new file does, so one more node may be down.
A holder confirms a file only after looking for it on its disk. Its table in memory was not enough: the mutant `removal-disk` loses the slice.
A refusal asks the node and the holders to audit, which is why the repair took a second and not two minutes.
The membership changes only if the topology is still the one that was checked, since a split or an `undrain` may have come between.

## What is left

A copy that has rotted since its last scrub is confirmed. A file whose job is logged between the check and the removal may lose one of its copies, which is then repaired like any other.
