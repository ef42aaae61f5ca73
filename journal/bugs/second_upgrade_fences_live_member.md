# Runs ranked a directory from an older release wrongly

State: fixed
Covers: second_upgrade_fences_live_member, copy_from_before_upgrade_refused, runs_deleted_under_hold_refused

**Found by** the tester of the fixes to members and overrides, a model, on real processes. All three came with [runs](../../docs/internals/membership.md#runs), and were never released.

**How it showed.** A member was replaced during a trial of the new release, and again after going back. At the second upgrade it exited in favour of the dead machine, and the cluster stopped.
A copy of a directory from before the upgrade was refused at a new address. And while the version was held, deleting `runs` did not give a place back.

**Cause.** A directory with no runs got the lowest `born`, so any run of the trial outranked it. Its `moved` was its topology's version, so any change of the topology looked like a move. And before the version rose,
a deleted `runs` looked like one that had never been.

**Fix.** A run has an era, which ranks first: the topology's version when the directory came to its address, or when an older release last ran it. That orders the changes of both releases with no clock and no peer.
The era is no part of the question whether a copy is from before a move. The empty file `ranked` tells a deleted `runs` from none, and a refused directory from an older release gets a `runs` to delete.

**Tests.** `TestAnOlderReleaseEndsTheRunsOfATrial`, `TestACopyFromBeforeTheUpgradeTakesThePlace` and `TestDeletingRunsGivesThePlaceBackBeforeTheVersionRises`, with mutants in `scripts/mutants/members.sh`.

**Cost.** One more number in a run, and one empty file. A copy from before a replacement that an older release made at the same address may take the place elsewhere, as nothing records that replacement. It counts as an old disk.

**Options that lost.** To let any directory run at the address that the topology lists would let a replaced one back in while the topology lags. To give an upgraded directory the time as `born` needs a peer to vouch for it, and a cluster that restarts as a whole has none.

**Since.** [Stated membership](../stated-membership.md) has replaced this fix in whole or in part, and lists the tests that took the place of any named here.
