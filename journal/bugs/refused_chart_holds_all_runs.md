# A chart that was refused took a node far past its memory

State: fixed

**Found by** the model that tested shelved slices on real processes.

**How it showed.** One node with `--memory 256MiB` had 10,000 series in 600 weeks. A chart of them all got its 422, but took the node to 1,763 MiB first, as it does in release 0.5.0. An aggregate took it to 416 MiB, and 0.5.0 to 242.

**Cause.** A replica listed every run of every selected series, and planned them all, before it compared the price with the budget. The index used to bound those runs loosely. With [manifests](../manifests.md) nothing does, and each run is held once more.

**Fix.** A read stops at 262,144 runs. The replica then lists the names, reads the series in smaller parts at the same index and layout, and keeps only the bill once that has passed the budget.
Answers and refusals are the same as before. The chart now peaks at 124 MiB and takes 1.2 s in place of 8.3, and the aggregate peaks at 153 MiB (one run each, on a busy host).

Refusing at the limit would have been shorter. But the 422 could not then say what would fit, and an aggregate of first points needs few of its runs.

**Tests.** `TestAReadStopsAtItsLimitOfRuns` and `TestSeriesWithTooManyRunsForOneReadGetTheSameAnswers`.

**What is left.** Exports and folds go through a fixed number of series at a time, 512 and 128, and hold all the runs of those. A backup holds all of a group's runs.
On the same data an export peaked at 191 MiB, a fold at 128 and a backup at 223, as in 0.5.0. All three grow with history.
