# After a long outage, a lone node expires points late

State: open
Covers: lone_clock_dip_stalls_retention

**Found by** the fixer of [k7_lone_clock_jumps](k7_lone_clock_jumps.md), a model. It is the price of that fix. A tester, a model, found the same after a dip of the clock.

**How it shows.** A cluster of one node was off for over 1% of its shortest rule's time, and over two minutes. Its points then go later by the length of the outage, and the log warns. So they do after its clock has been behind for a while, and is set right. It makes up a smaller lag by 1% of the time that it runs, and a larger one not at all.
Deleting all rules and setting them again ends that, since the command counts by the clock and asks before it deletes.

**Cause.** The node cannot tell the outage from a clock that is ahead, nor a dip from a clock that was ahead, was set right, and is ahead again. Of the two promises, we keep the one that protects data.

**Tests.** `TestALoneNodeExpiresOnTimeAfterALongOutage` and `TestALoneNodeExpiresOnTimeAfterItsClockDipped` are expected to fail. The first also checks the way out.

**In the simulation.** Seeds 4814, 5087 and 7470 of `TestSimulation` failed, of 7,500. Each has a lone node whose clock jumps, and which then lags by months or years. The test is unchanged, so a long run of seeds fails until this is fixed.

In each, the clock jumps within two seconds of the first rule being set, so the log's time seems to begin on a clock that is far behind. The node would see just the same if that clock had been right, the points were forecasts, and the clock had then jumped ahead for good.
There it must keep them. So no rule that spares every live point passes these seeds. No second reader has checked this.

**Left to try.** The boot's ID and its monotonic clock would prove the length of an outage of the process alone, though not of a machine that was off.
Expiring whatever has been stored for a rule's whole time would bound the lag, but is not safe as it stands: a forecast is still live by then.
