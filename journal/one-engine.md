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

One engine had a price at first. `BenchmarkAggregates` gave these milliseconds until the answer was ready, on four nodes that shared three busy cores, in three alternating runs of four requests:

| Request | 0.5.0 | As a fold | MiB, before and after |
|---|---|---|---|
| Last values of 60 series | 2.3, 1.5, 2.4 | 2.2, 2.9, 2.0 | |
| Of 12,000 | 21, 18, 18 | 19, 25, 34 | 1.7, 1.8 |
| Of 240,000 | 661, 460, 490 | 654, 654, 566 | 33, 37 |
| 200 series, 144 means | 18, 22, 17 | 25, 18, 18 | 0.9, 0.9 |
| 200 series, 1,440 windows, seven functions | 94, 83, 95 | 123, 112, 103 | 26, 26 |

### Winning that back

We had suspected the homes, which read the index twice. Profiles showed that the gateway's one goroutine mattered more. These are median milliseconds of nine requests or more, in turn on three busy cores:

| Change | Request | Before and after |
|---|---|---|
| Rounded cells go from their sheet straight into the table | 200 series, 1,440 windows, seven functions | 151, 111 |
| Only devices are sorted, and their rows are dealt out by field | 240,000 last values | 464, 307 |
| Lists are sized from the price, or doubled | The same | 307, 272 |
| Windows of one point are ranked together | Three series of a million counts | 295, 146 |
| A total of two digits takes one division, and selected points a tighter loop | Seven functions, in CPU | 338, 288 |

`BenchmarkAggregates` then gave these on a quiet host of 32 cores, in three alternating runs of eight requests:

| Request | Until the answer was ready, 0.5.0 | At `a2cf08cc` | Until the Go client had it, 0.5.0 | At `a2cf08cc` |
|---|---|---|---|---|
| Last values of 60 series | 1.5, 1.7, 2.1 | 2.4, 2.0, 1.7 | 4, 4, 5 | 5, 6, 5 |
| Of 12,000 | 27, 23, 21 | 11, 16, 13 | 105, 105, 106 | 141, 165, 128 |
| Of 240,000 | 462, 423, 432 | 173, 200, 164 | 2,405, 1,923, 2,004 | 2,733, 2,829, 2,503 |
| 200 series, 144 means | 18, 18, 14 | 16, 11, 16 | 60, 56, 58 | 73, 69, 71 |
| 200 series, 1,440 windows, seven functions | 88, 72, 82 | 67, 58, 72 | 1,237, 999, 1,148 | 1,563, 1,411, 1,482 |
| Three series, 500,000 windows | 278, 311, 310 | 115, 102, 117 | 1,518, 1,745, 1,786 | 2,143, 2,279, 2,116 |
| One series, a million means | 353, 397, 389 | 161, 177, 168 | 1,389, 1,597, 1,445 | 1,824, 1,966, 1,639 |

The nodes' CPU was about the same in both. The last column showed a second cost, which we had never timed: the client's decoder for text had each series scanned four times, and not twice.
It now goes around that for an answer with no text. Two noisy pairs of runs on three cores then took 1,774 and 1,555 ms against 1,918 and 2,014 for 240,000 series, and 1,355 and 1,056 against 1,206 and 1,173 for a million means.
The six large requests were between 11% quicker and 13% slower in the first pair, and between 4% quicker and 67% slower in the second. So it is not shown that the client has caught up. `encoding/json` is most of a Go caller's time, and asking for Arrow is the next step.

### What stays

A node still answers the steps of a gateway of 0.5.0, in the files `aggregate.go` of `wire`, `worker` and `stitch`. Those can go when cluster version 4 does. A 503 names the span of a whole batch for each of its series, which may be more than the lost slice.

## A fleet's median

| Design | Outcome |
|---|---|
| A histogram with each value's count and earliest time | The former one. It takes 18 bytes a point, and 24 more in the window being merged |
| Narrow down by passes, each with a bounded histogram | Not built. 256 homes with 144 windows leave about nine buckets for each cell, so it would read the points five times or more. It is the way past 8 million points in few windows |
| Bare values, and selection by counting them where the replies lie | Chosen. 8 bytes a point, no sorting at the holders, and no copy at the gateway |

On one node with three busy cores, 5.76 million points took 0.7 s and 46 MiB for one median, 1.0 s for three ranks in 144 windows, and 0.6 s and 58 MiB for each series' own. A series' stretches cost about 70 bytes each, so the last does not fit once a day lies in more than about six of them. The commands then take it in pages.

A band (`each`) is a fold of single series, and then a second fold of its table at the gateway. Only the gateway has whole windows, so the series' windows must travel.

Bare values at first lost the sign of zero, so a percentile gave 0 where 0.5.0 gave -0. Ranking -0 below 0 would have differed from `min`, and from a percentile that has its time. So a cell keeps its earliest zero.
An even median stays `a + (b - a) / 2`. The mean rounded once would be nearer, but would change the last bits of 0.5.0's and InfluxDB's answers, or make the two APIs differ.

## A counter's energy

`increase` uses the integral's machinery: a stretch adds its own rises, and the collector adds those between stretches. InfluxQL has no such function, and adding one would not help a dashboard that exists.
So the planner recognises `sum` over `non_negative_difference`, lists the series to be sure that each inner group has one, and asks for a fold. Each rise is rounded and their sum is exact, so the bits are those of the subquery's table.

A subquery inherits `ORDER BY time DESC`, as in InfluxDB, and its differences are then the counter's falls. A fold of those would be a quick answer that nobody wants. So a subquery may have `ORDER BY time ASC` of its own, and the refusal says so.
