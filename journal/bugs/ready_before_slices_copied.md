# A new node was ready before it had the slices

State: fixed
Covers: ready_before_slices_copied

**Found by** the model that tested the core in the third session.

**How it showed.** One node with sealed history grew to three. All answered `/ready` after 5 s, with 7,280, 71 and 71 slices. The first then lost its disk, and the history with it. The replacement of a dead node of three was ready with no slice too.

**Cause.** A node checked only the files for which a manifest named it. A manifest names a new holder once it has its copy.

**Fix.** After its start and after each absence, a node asks all groups, through the census, whether they owe it a file that is short of copies. The answer counts only by a topology as new as its own, and once no seal from the cluster's time as one node is running. Files that no live node has are not waited for, nor a third copy where a disk is tight.

**Tests.** `TestAJoinerIsNotReadyBeforeItHasTheSlices` and `TestADeadNodesReplacementIsNotReadyBeforeItHasTheSlices` failed without the fix, as under the mutant `ready-supplied`.

**Cost.** Such a node is ready only after the copying, which can take hours. A node that restarts during another's repair waits for its share of that. A leader of an older release reports no such files.
