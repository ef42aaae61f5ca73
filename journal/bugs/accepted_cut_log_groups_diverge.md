# A lone node served nothing after the loss of its log's end was accepted

State: fixed
Covers: accepted_cut_log_groups_diverge

**Found by** the model that tested the fix of [accepting_cut_log_deletes_checkpoint](accepting_cut_log_deletes_checkpoint.md).

**How it showed.** A lone node's log lost its last 2.5 s, with the record of a checkpoint of the control group. The operator deleted `0-synced`, as advised. All 16 groups then counted as diverged for good, with 323,400 points whole on disk.

**Cause.** The control group went on from that checkpoint. Its cut named entries that the other groups had lost.

**Fix.** A start that adopts such a checkpoint leaves the file `log/0-cut-ahead`. While that exists and the node is the only member, a group that is behind the cut is overridden, which moves its log past the cut. The file goes once no group is behind. Without it, or with any sign of another node, the group counts as diverged.

**Tests.** `TestLoneNodeGoesOnAfterTheLossOfItsLogsEndIsAccepted` fails under the mutant `lost-end-diverges`, and `TestLoneNodeBehindTheCutForNoKnownReasonServesNothing` under `any-gap-accepted`.

**Cost.** That start takes a few seconds longer. A crash between the two steps of a group's override leaves an unfinished override, which `status` reports. That case was not run.
