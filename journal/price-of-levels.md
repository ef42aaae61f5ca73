# Keep the rule for which runs get levels
Status: current.

## The problem

Levels may add 35% to the disk. They add less for `scada` and `mixed`, but more for sparse series and for young runs.

## Where the bytes are

For a week of five `uneven` devices, picks add 25% to the slices, extremes 14% and sums 2%. Overviews repeat the coarse levels, which adds 24% more, so the whole price is **64%**.
Three quarters of the picks' bytes are the candidates themselves, at about 4 bytes a cell, and borders are under a tenth. So a tighter page has little to give, and only the rule is left.

A run of 20 minutes has 25 levels, and 13 of them have only a cell. Together they add 96%.

## Options

Percentages are of the slices without tiers, with the overviews' after the plus sign. The shares are of the series that have the level for a chart of 1,500 points.

| Rule | `uneven`, a week | `scada`, a week | `scada`, 20 and 90 minutes | What is lost |
|---|---|---|---|---|
| **16 points a cell, and 1,024 a run** | 41 + 24 | 19 + 2 | 96, 41 | |
| 24 points a cell | 28 + 19 | 17 + 2 | 96, 41 | 90 days of `uneven`: from 60 to 40%. A week of `scada` by `m4`: from 90 to 70% |
| 32 points a cell | 23 + 18 | 13 + 2 | 92, 38 | Also a day of `scada` by `m4`: from 57 to 15% |
| 4,096 points a run | 38 + 21 | 19 + 2 | 17, 41 | 90 days of `uneven`: from 60 to 40%. A live chart reads up to four times the raw points |
| 8,192 points a run | 35 + 18 | 19 + 2 | 11, 12 | From 60 to 30%, and up to eight times |

No rule brings sparse series under 35% with their overviews. Each takes the 90-day level from series of 5 minutes, whose chart then reads 13 slices.
Young runs are soon merged: three hours at 100% would be 2% of a week's disk, and 0.14% of 90 days'. So the rule stays, and **both cases miss the 35%**.

[levels-kept-once](levels-kept-once.md) has since removed the 24%.

## How it works in 0.7.0

### Which runs get levels

A run gets levels if it has 1,024 points, and those of over a day if it has 8,192. It gets those that have on average 16 points in a cell of picks, 32 in one of extremes,
and 128 in one of sums. Below that, the raw points are about as cheap. Charts of under 200 points, and steps of under a minute, use no level.
