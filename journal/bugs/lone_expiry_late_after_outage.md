# After a long outage, a lone node expires points late

State: open
Covers: new

**Found by** the fixer of [k7_lone_clock_jumps](k7_lone_clock_jumps.md), a model. It is the price of that fix.

**How it shows.** A cluster of one node was off for over 1% of its shortest rule's time, and over two minutes. Its points then go later by the length of the outage, and the log warns. It makes up 1% of the time that it runs.
Deleting all rules and setting them again ends that, since the command counts by the clock and asks before it deletes.

**Cause.** The node cannot tell the outage from a clock that is ahead. Of the two promises, we keep the one that protects data.

**Test.** `TestALoneNodeExpiresOnTimeAfterALongOutage` is expected to fail. It also checks the way out.
