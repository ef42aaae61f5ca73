# At full size, long dashboards and steady ingest can be refused

State: open
Covers: K31, K32

**Found by** the project's records.

**How it showed.**

- K31: of dashboards that are all 200 series by 90 days, 16 machines answer 12 a second of `mixed`, where 70 are wanted. In the 15 s after all nodes restart, a tenth of long dashboards are refused.
- K32: 2.4 million one-field devices with clocks of their own, on 8 nodes of 4 GiB, had 13% to all of their writes refused from the third minute. That was before 0.3.0.

**Cause.** K31: off the grid, a chart reads its slices, and cold ones come from the disk. K32: heads filled faster than seals made room, and a request fails if any one group waits. Heads have since been packed, which may have cured it.

**Fix.** None is shown at full size. An eighth of K32's fleet, with as much memory for each series, [was stored for 220 s with no refusal](../rows-of-devices.md#memory).
A million series in devices of 60 were still refused at each round of seals, as the heads left the garbage collector too little. With [that mended](../million-series.md) all are stored, but 2% of the posts only at a second try.

**Tests.** `TestLargeLongDashboardsAreAnswered` and `TestLargeSteadyIngestIsStored`, behind the tag `large` (docs/internals/history-check.md). They were never run, so neither was seen to fail. The second uses the fleet `thin`, and we did not check that its devices have clocks of their own.

**Cost.** None.
