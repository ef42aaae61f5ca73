# Two full disks stopped the writes of a group that had no replica on them

State: fixed
Covers: two_short_holders_stop_writes

Found by a tester of release 0.6.0, a model.

**How it showed.** Two of six nodes were down to their reserves, and were holders of the present window. No seal succeeded, so once the head was full every write got 503.

**Cause.** The rule of placement had stand-ins for dead nodes, and none for full ones. A full node also told only the groups of which it had a file.

**Fix.** A leader's layout now has the shortages that it has heard of, and `Holders.Of` and `Layout.Wanted` go round them. So seals, merges, restores and repair all do. A node also tells the groups that it has refused a file.
Stand-ins begin at the level where backfill stops. Going round only full disks would have let repair move a backfill's files onto the tight ones, until those refused live writes.

**Tests.** `TestASealGoesRoundTwoShortHolders` and `TestARepairGoesRoundAShortHolder`. `TestAFullNodeDropsItsSurplus` now fills all disks, as a stand-in would otherwise take the file that it waits for.

**Cost.** Files that got a stand-in are copied once more when the shortage ends. A group's first job on a full node can still fail, for up to a second.
