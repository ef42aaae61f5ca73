# One engine for aggregates
Status: current. [queries.md](../docs/internals/queries.md#folds) describes the result.

**Problem.** Plain aggregates and neighbours had a plan for each series, and everything else was a fold. So each new function had two homes. Folds also refused a day's median of 40,000 ten-minute series, and three days of eight counters' energy.

## Plain aggregates as folds

Simply sending them to folds lost: last values were 2.3 to 4 times slower from 12,000 series up, and 240,000 of them were refused at 68 MiB, as were 200 series of 1,440 windows at 70. We then guessed that mending it would rebuild the older path. It took five small rules:

| Change | What it saves |
|---|---|
| A home prices its own series, as each is a group | About 80 bytes on the wire and a map entry, for each series |
| Slight work comes with the quote | A round, and for last values a second pass over the index |
| Inner windows of a stretch that overlaps no other are rounded where they lie | 12 of a mean's 24 bytes |
| The collector keeps one list of sheets, and writes the answer's table as it lets them go | 24 bytes for each value, and three allocations for each series |
| A device is named once | 42.6 MiB to 36.9, for 240,000 last values |

One engine still has a price. `BenchmarkAggregates` gave these milliseconds until the answer was ready, on four nodes that shared three busy cores, in three alternating runs of four requests:

| Request | 0.5.0 | As a fold | MiB, before and after |
|---|---|---|---|
| Last values of 60 series | 2.3, 1.5, 2.4 | 2.2, 2.9, 2.0 | |
| Of 12,000 | 21, 18, 18 | 19, 25, 34 | 1.7, 1.8 |
| Of 240,000 | 661, 460, 490 | 654, 654, 566 | 33, 37 |
| 200 series, 144 means | 18, 22, 17 | 25, 18, 18 | 0.9, 0.9 |
| 200 series, 1,440 windows, seven functions | 94, 83, 95 | 123, 112, 103 | 26, 26 |

A home reads the index twice, for names and then for points, and a series' only sheet still goes through the general merge. Those are the places to look next.

A node still answers the steps of a gateway of 0.5.0, in the files `aggregate.go` of `wire`, `worker` and `stitch`. Those can go when cluster version 4 does. A 503 names the span of a whole batch for each of its series, which may be more than the lost slice.

## A fleet's median

| Design | Outcome |
|---|---|
| A histogram with each value's count and earliest time | The former one. It takes 18 bytes a point, and 24 more in the window being merged |
| Narrow down by passes, each with a bounded histogram | Not built. 256 homes with 144 windows leave about nine buckets for each cell, so it would read the points five times or more. It is the way past 8 million points in few windows |
| Bare values, and selection by counting them where the replies lie | Chosen. 8 bytes a point, no sorting at the holders, and no copy at the gateway |

On one node with three busy cores, 5.76 million points took 0.7 s and 46 MiB for one median, 1.0 s for three ranks in 144 windows, and 0.6 s and 58 MiB for each series' own. A series' stretches cost about 70 bytes each, so the last does not fit once a day lies in more than about six of them. The commands then take it in pages.

A band (`each`) is a fold of single series, and then a second fold of its table at the gateway. Only the gateway has whole windows, so the series' windows must travel.

## A counter's energy

`increase` uses the integral's machinery: a stretch adds its own rises, and the collector adds those between stretches. InfluxQL has no such function, and adding one would not help a dashboard that exists.
So the planner recognises `sum` over `non_negative_difference`, lists the series to be sure that each inner group has one, and asks for a fold. Each rise is rounded and their sum is exact, so the bits are those of the subquery's table.
