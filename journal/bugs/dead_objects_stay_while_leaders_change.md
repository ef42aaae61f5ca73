# Dead objects never leave the offload store if leaders change

State: fixed

**Found by** reading every wait, after [the floor's](nodes_restarting_in_turn_stop_writes.md).

**How it showed.** In the simulation, no object was deleted in ten times `--delete-after` while nodes restarted. By default that takes one restart of a replica of group 0 every two days, and deleted points then stay in the store.

**Cause.** The leader of group 0 kept in memory since when each object had been dead, and forgot that with its lead.

**Fix.** It logs those ages whenever the list changes, and they grow by the [group's clock](../group-clock.md). The next leader takes them only if the store's ledger has had no entry since, so a take-over or a rival's word begins them anew.
A list in the ledger itself was the other option, but every upload reads that.

**Cost.** 18 bytes for each dead object, of at most 32,768 in a store. Any more wait for a leader that lasts, or for their turn in the list. Group 0 logs a tick every 4 s while any waits.

**Test.** `TestDeadObjectsGoAfterTheirDelayWhileLeadersKeepChanging`.

**A test that was wrong.** After this change, seed 1 of `TestSpansUnderFaults/offloading` timed out. With windows of seconds the command's end is seldom reached, and the test took the present copies in its place only once no former store was listed.
That takes two delays and the sweeps between them, here 281 s, and the test had 180. So it had passed only where the command happened to end. It now requires the [command's own end](offload_wait_never_ends_beside_merges.md) within the same limit, and that no snapshot then names an object in the former store.
