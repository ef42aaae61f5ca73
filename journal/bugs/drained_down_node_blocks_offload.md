# A drained node that was down blocked changes of offloading

State: fixed

**Found by** a tester of the operator's tools. Release 0.6.0 does the same.

**How it showed.** Once a dead node was drained, as the manual advises, `admin offload --to` failed with "connection refused", and `--wait` never succeeded.

**Cause.** A drain replaces the state `Dead`, and a draining node is never declared dead. Offloading left out only the dead and the removed.

**Fix.** `control.Client.Down` is the one rule: dead, removed, or draining and called absent by the control leader. Offloading, the check of a backup's store and the end of a split use it. So, with a delay, does [the wait for older nodes](drained_old_node_stops_backups.md).

The other tests for a dead node stay. An heir's search for copies of its state, and the search for lost files, may need a draining node's data. Notices to holders and the choice of an override's overseer go on when it does not answer. The warden has a verdict of its own.

**Tests.** `TestADrainedNodeThatIsDownHoldsUpNoOffloading`, seen to fail.

**Cost.** Like a dead node, a draining one that is absent is not asked whether it sees a new store. For a few seconds after the control leader changes, it is not known to be down.
