# After a long outage, a lone node expires points late

State: partly fixed
Covers: lone_clock_dip_stalls_retention

**Found by** the fixer of [k7_lone_clock_jumps](k7_lone_clock_jumps.md), a model. It is the price of that fix. A tester, a model, found the same after a dip of the clock.

**How it shows.** The machine of a cluster of one node was off for over 1% of its shortest rule's time, and over two minutes. Its points then go later by the length of the outage, and the log warns. So they do after its clock has been behind for a while, and is set right. It makes up a smaller lag by 1% of the time that it runs, and a larger one not at all.
`admin retention --reset` ends that, since the command counts by the clock and asks before it deletes.

**Cause.** The node cannot tell the outage from a clock that is ahead, nor a dip from a clock that was ahead, was set right, and is ahead again. Of the two promises, we keep the one that protects data.

**Tests.** `TestALoneNodeExpiresOnTimeAfterALongOutage` and `TestALoneNodeExpiresOnTimeAfterItsClockDipped` are expected to fail. The first also checks the way out.

## Fixed: an outage of the process alone

On Linux, a sole voter notes each group's time for expiry in `uptimes/`, with the boot's ID and the kernel's monotonic clock. A start in the same boot adds what that clock has counted since, and so has the time that it would have had if it had run on.
It still never passes the wall clock. A note counts only while the log has the time that it names, as one from before the clock was set back would be ahead.
`CLOCK_BOOTTIME` would also count a sleep, but the kernel takes that from the hardware's wall clock, so it is no second opinion.

**Tests.** `TestALoneNodeExpiresOnTimeIfItsMachineStayedUp` failed without this. `TestALoneNodeTakesNoTimeFromAnotherBoot` and `TestALoneNodeTakesNoTimeFromAnOutdatedNote` hold the limits, with the mutants in `scripts/mutants/uptime.sh`.
A real node with a rule of 600 s, killed for 150 s, kept a point past its time before, and does not.

**Cost.** A small file for each group and round of expiry, which is not synced. A kill between a round and its note, or a full disk, leaves the next outage unproven.

## Why the rest stays

Take a lone node whose log gets its time from a clock that is behind by X, and is then set right. Take another for which the true time is X earlier: its clock is right, then ahead by X for good, and its points are forecasts.
Both read the same clocks and get the same requests. The first should expire the points and the second must not, so no node does both. A machine that was off for X is the same pair.

Making up the lag slowly only puts off the second node's loss: see `TestALoneNodeDoesNotCreepTowardsAClockThatJumped`. Nor may a node expire whatever it has stored for a rule's whole time, as a forecast is still live by then.
Nor does the kernel's word that its clock is synchronised tell the two apart, since a wrong time server is one way for a clock to be ahead.

A node that simply follows its clock was tried. Neither open test then showed the bug, and four others failed: with its clock a year ahead at a start, the node expired all 160 of its live points.

## The simulation asked for both

Seeds 4814, 5087 and 7470 of `TestSimulation` failed, of 7,500, on `33e73bc`. One model gave the argument above, from the lags in their logs. A second checked it, by printing the skews and the logged cut-offs:

| Seed | The first cut-off is logged at | The clock is then behind by | Since |
|---|---|---|---|
| 4814 | 13.28 s | 38,595 h | 12.87 s |
| 5087 | 0.502 s | 7,315 h | 0.500 s |
| 7470 | 22.00 s | 82,465 h | 21.95 s |

In 7470 the clock says 2020, which the node knows to be wrong. That does not tell it the right time: the next reading may be ahead, and 0.3 s later that clock was, by five years.

The first model proposed to set the rule again in any run in which a sole voter's clock had been behind. The second found that too wide, as it excuses a dip of a second, or one that no round of expiry saw, where the promise can be kept.
`awaitExpiry` excuses a run only if the cluster ends as one node, and expiry read a clock that was over two minutes behind: before the rule held, or when a set clock had gone back by half of the rule's time.
It goes by the simulation's own skews, and not by what the node says. Even then the points must go that are due by the slow clock, and all once the rule is set again, each within the same limit.

With that, the three seeds pass on `33e73bc`. Of 2,000 seeds that begin with one node, 12 were excused: 11 fail the earlier check, and in one no old point was left.
`TestARuleThatBeganOnASlowLoneClockHoldsAfterAReset` takes that path in each run.
