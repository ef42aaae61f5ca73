# The history check judges rules at the end, by one snapshot

**Problem.** Statistics and episodes met faults only in the simulation. No test ran them on real nodes that are killed, paused and given old disks.

| Option | Why it lost |
|---|---|
| Rules over the boards | Their values are chosen to make sums hard, and their times cross the epoch and expire. The reference would be as large as the product's, and each board would add series to every rule |
| Judge results all through the run | They may lag by a minute, which is longer than most faults. A bound on that fails on a host that withholds its cores |
| A run of its own | It costs a cluster and the same faults again, about two minutes |
| **Four devices of their own in the main run, judged once all is calm** | Chosen |

The check exports raw points and results at one snapshot, and works the results out with plain loops. It asks again until they agree, for up to three minutes. So a write that is still in doubt cannot mislead it, and a slow host only makes it wait.
What it cannot see is a wrong result that heals, a rule that is late, and finality, as those devices' points do not expire. The simulation's model has those.

The faults that compare two exports leave the results out, since rules go on while the load's writes wait.

**Cost.** About 3 requests a second, and 10 s at the end, for the last window. One run on two cores compared 7,420 statistics and 390 starts and ends, after 209 late writes and 72 deletes under 15 faults.

**Planted faults.** The mutants `check-statistics` and `check-episodes` each have one kind of rule ignore late points. The second passed at first, as an alert takes the last five minutes together with its new points. A third of the late points now lie an hour back, and a run fails with either.
