# One node that keeps crashing stops all writes

State: fixed

**Found by** a tester of release 0.7.0, with one node of three that crashed every 45 s.

**How it showed.** After a few minutes the sound nodes refused all posts, until that node had kept still for over a minute.

**Cause.** Only a leader knew which snapshots readers had renewed, so each new term waited a whole 65 s before it raised the floor. With a new term more often than that, the floor never rose. What old snapshots needed filled the index, and seals waited for the floor.

**Fix.** The leader logs each renewal as a `Renew`. At first each replica counted the wait in memory, which [failed when all restarted](nodes_restarting_in_turn_stop_writes.md). It is now in the group's state.

| Option | Verdict |
|---|---|
| A shorter wait for a new leader | A renewal promises 30 s, so a node that fails every 25 s would still stop the floor |
| Readers tell all replicas, with no entry | One that was cut off meanwhile, and is then elected, ends an export after a single fault |
| A new leader asks its peers | Needs a majority that has been up for the whole delay, and its own rules for changes of members |
| Log the renewals | Chosen |

**Cost.** An entry of about 10 bytes for each long reader, at most every 4 s, in each group that has changed since its snapshot. A renewal then waits for a sync.

**Test.** `TestTheFloorRisesAndSparesRenewedSnapshotsWhileANodeKeepsFailing`. The tester's script kept 240,000 points a second for its 200 s, with no failed post.
