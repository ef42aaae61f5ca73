# Status showed dead nodes as active while the control group was down

State: fixed
Covers: status_hides_dead_nodes

**How it showed.** With most control voters dead, `status` named no node, and gave each a silence of zero. Errors could also name nodes that were back.

**Cause.** Silences came only from the control leader. Nothing pinged the members of a group whose calls failed at once.

**Fix.** The node that is asked then pings all members itself. The first problem names the nodes that groups wait for, and says what to do. A call that finds no leader has the silent members pinged again.

**Tests.** `TestStatusNamesTheDeadNodesWhenTheControlGroupIsDown`, `TestAnErrorNamesOnlyTheNodesThatAreStillDown`.
