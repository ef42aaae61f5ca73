# One device whose tag rotates counted as several

State: fixed

**Found by** the random fleets that tested the fix of [seldom_on_device_counts_twice](seldom_on_device_counts_twice.md).

**How it showed.** A device whose tag rotates with each reading got a merged `integral` that was too high, with no error.

**Cause.** Each of its series keeps a steady pace, so they seemed to [report side by side](../series-that-take-turns.md).

**Fix.** Series whose points together use each stroke of one beat once show nothing, unless one has an outage of its own. The first guess was that every farm with clocks of its own would have to be refused too. Only one whose clocks are evenly staggered is.

**Tests.** The rotating fleets of `TestTheIntegralOfAFleetIsRightOrRefused`, and `TestAModeOfSinglePointsAtASteadyPaceIsNotCountedTwice`. All had wrong totals without the fix.

**Cost.** A merged `integral` or `time_weighted_mean` of devices with clocks of their own reads its points twice, as their labels are needed. Devices that are polled in an even ring are refused until one has had an outage, and so is about one pair of devices in 30, by chance.
What is [still wrong](events_under_a_tag_count_twice.md) keeps no such beat.
