# Over 16 years of 200 series are refused where each week has other holders

State: open

**Found by** the model that fixed [twenty_years_refused](twenty_years_refused.md), by reading the rule of placement.

**How it shows.** A dashboard of 200 series and 1,500 points gets `over_budget` past about 16 years, where 30 are promised. That is so until history from release 0.6.1 has moved or merged into spans. With four or five nodes that store data, it is also so until a backfill has merged, and for good for series that are too dense to merge, from about 1.7 Hz on.

**Cause.** No two neighbouring weeks have the same holders there, so each is a segment of its own, at 332 bytes for each series.

| Not built | Why |
|---|---|
| Joining weeks that share one holder | With that node down, the others would have to copy raw runs |
| Joining weeks that share two, so that one may be down | By the real rule, 30 years would be 783 segments on four nodes, but still 1,566 on five, and on six or twelve after an upgrade. Sharing one gives 522, 783 and 1,566 |
| Keeping two windows together on five nodes | Three such pairs can miss every node. But four nodes cannot do that, and it does nothing after an upgrade |
| Billing such weeks as one piece | Nodes that are short of cache keep them apart, so the bill would be half of the truth just where history is long |
| Shorter questions and answers | 30 years would need under 170 bytes a piece, and a survey with one walk is reckoned at 280 |

**Test.** `TestADashboardOfThirtyYearsIsAnsweredThoughEachWeekHasOtherHolders` is expected to fail.
