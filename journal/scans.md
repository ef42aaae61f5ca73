# Formulas, held values and bins
Status: current. [queries.md](../docs/internals/queries.md#scans) describes the result.

## Problem

Tried as a wind operator would, the store could do almost nothing that needs a state or two signals. A turbine that ran 23 hours of 24 had an availability of 0.5, the LTTB of bearing less ambient was refused, and a power curve took 11 s for one turbine.
The aims were 5 ns of CPU for each input point, and under 1 s and 64 MiB for a day of 200 turbines or 90 days of four, at 1 Hz.

## One stream for all

A stored series with held values is the formula `a`. Bins add an input beside each point. `previous(field)` is an input that may be null, and InfluxQL's usual "at the same time" is a hold of 1 ns.
So there is one `derive.Stream`. Charts put the existing stitching protocol on top of it, and aggregates the fold's sheets. Only the chosen options were built; the others lost on paper.

| Question | Chosen | What lost, and why |
|---|---|---|
| Who cuts the spans? | The gateway, from ordinary plans | The home replica, as in folds. That scales to a whole fleet, but a mast is at another home, and LTTB's rounds are driven by the gateway. The price is a limit of about 20,000 input series |
| How does a span learn its inputs' earlier values? | One round for each source's last point | Opening the run before: it lies on other nodes, and a sparse input's may be months back |
| How does LTTB walk points that exist nowhere? | Count, then walk with 32,768 points at hand | Storing each span as loose points: no bound on memory for bursts, and four passes. One pass that sends each bucket's hull: a smooth signal's hull is all its points, and `lttb` needs the count first anyway |
| An input on other nodes? | Copy that run, and cache it | The store's fetch of the whole file has every series of the group. Pages of points take 16 bytes each, in each pass |
| Refreshes? | The line comes whole | A patch still needs `raw_points`, and only a pass over the whole range counts those. The client's description would have to carry the old count |
| `x / 0 > 1`? | No value | True, as in IEEE 754. `x / 0` gives no point, so nothing made from it should |

A derived value's own hold can begin any time back, since a result that is not finite gives no point and ends nothing. We first thought that inputs whose hold has run out at a range's start could be left out of the plan.
One that runs out exactly there may be renewed there without a result. 6 of 3,000 random worlds showed that, and none of the first 300.

## Speed

Decoding takes about 0.8 ns a point, so the floor is 0.8 for one pass and 1.6 for LTTB's two. We had guessed that decoding would dominate. It was a tenth, and the rest was Go's loops over single rows.
`BenchmarkScan`, in ns for each input point, the least of four runs on one core of a busy machine. Each column has the earlier changes too. A dash is a case that the change does not touch, and those moved by up to 20% from noise.

| Case | First version | Vector arithmetic and filters; equal held values joined | A tighter loop for other clocks; integer sums of held values; fixed buffers in bins | Alternating clocks by stretches |
|---|---|---|---|---|
| `lttb` of `a - b` | 4.4 | 4.1 | - | - |
| `m4` | 3.7 | 3.3 | - | - |
| With `where` | 7.8 | 3.7 | - | - |
| Two clocks | 15.1 | 13.0 | 9.3 | 5.6 to 8.3, beside 7.4 to 8.7 in the same four trials |
| Bins | 6.2 | 5.4 | 4.9 | - |
| Episodes | 12.4 | 3.2 | - | - |
| Availability | 21.3 | 3.4 | - | - |
| Held mean of a varying signal | 31.5 | 25.8 | 7.9 | - |

Two clocks are the slow shape because they have twice the rows of one, and LTTB goes through them twice. A third of their time went on spreading each input over the united times.
Working out the formula at each clock apart, and interleaving only the results, took them from 6.8 to 8.1 ns down to 5.7 to 6.4, in three alternating runs. What is left has no peak: decoding 27%, picking 14%, copying 13%, arithmetic 8%, interleaving 7%.
We guessed that the walk's 32,768 points overflowed the processor's cache, but 4,096 changed nothing. The counting pass is a quarter, and only a bound on the formula's values could shorten it.
`m4` takes one pass, but on a day its 6,000 picks are 7% of the points, and packing them costs as much as the second pass of LTTB.
[performance.md](../docs/performance.md) has the figures of real clusters. They are up to twice as high, and include the page cache, the calls and the encoding. We did not apportion the difference.

A chart of 200 stored series took 12.4 to 14.1 ms before, and 11.8 to 13.2 after, with the same allocations.

### One pass, and cheaper packing

The worst requests are a day of 200 turbines on two clocks. These are the median milliseconds and the mean CPU of 20 requests in turn, on five nodes that shared three busy cores. Each change is by itself.

| Request | Before | One pass | Packing without branches |
|---|---|---|---|
| `lttb` with `where` | 176, 411 | 131, 360 | 171, 440 |
| `lttb`, two clocks | 176, 393 | 134, 361 | 155, 416 |
| `lttb`, a mast | 161, 379 | 127, 312 | 153, 364 |
| `m4`, two clocks | 193, 398 | 195, 369, untouched | 155, 322 |

One pass (`experiments/lost/formulas-in-one-pass.patch`) holds all points of a line that is one short span, and so needs no count. We had expected it to save the counting pass' third. It saved 8 to 18% of the CPU, where noise moved the untouched case by 7%.
It lost because it takes up to 4 MiB on each core, which is twice a request's budget on 32 cores, does nothing for a chart with gaps, and still misses 5 ns. An earlier run, during merges, was 16% quicker.

Packing took a quarter of `m4`. Many differences of decimals are no decimals, and each restarted the vector loop. The block was then divided a second time. `BenchmarkDifferences` fell from 22 to 24 ns a point to 9 to 12.

**The aim of 5 ns is missed for a day of 200 turbines.** Three runs of `BenchmarkFormulas` at `a2cf08cc`, on a quiet host of 32 cores, took 21 to 118 ms a request:

| Request | ns for each input point |
|---|---|
| With `where`: `lttb`, `lttb-time`, `m4` | 8.3 to 12.0, 7.0 to 8.9, 4.9 to 5.2 |
| Two clocks: `lttb`, `m4` | 13.3 to 14.6, 8.1 to 8.7 |
| A mast | 13.0 to 14.4 |
| Bins, episodes, availability | 7.4 to 8.9, 5.6 to 6.4, 6.1 to 6.4 |

## Planning apart from InfluxQL

`query/plan` has what was independent of syntax: selections, the choice of folds, fills, stages, subqueries, limits and the one snapshot. The JSON API shares only its division by calendars, as its requests are already questions to the store.
Its refusals still give advice in InfluxQL's words, which a second language would have to pass in.

## Where text goes

`mode = 'RUN'` and `mode =~ /x/` compile to an input of their own, a `chart.Input` with a `TextTest`, whose value is 1 or 0. So the stream and the evaluator need only numbers.
A `derive.TextTest` turns codes into those values, in a worker's feed and in the carries that the gateway finds. Testing carries only at the worker was wrong, as the gateway itself works out the value that a state carries in.
A short string is its own code, so a worker can match it. The gateway first has the long strings matched where they lie, and sends the codes that pass. See [series-types.md](series-types.md).

## Left open

- A fleet's availability takes two requests, and its curves four. Homes could cut and batch the spans of folds that have no `with`.
- The search for a derived neighbour or a carried value is priced round by round, and not beforehand.

## How it works in 0.7.0

### How a scan runs

1. The gateway resolves the inputs for the range, and for their last point before it. It cuts each resulting series into **spans** of at most about 2 million input points, at the ends of the inputs' files. That gives the query's cost.
2. It asks for each input's last point before each span, so that all spans can then run at once.
3. The node that has most of a span's points works it out, about 1,000 rows at a time. It copies just the runs that it lacks, such as those of another device, and caches them. The budget counts those at 2 bytes a point.

| For | A span's points become |
|---|---|
| A chart | A piece. One pass counts it and finds its gaps, and a second walks it, in the usual [rounds](../docs/internals/queries.md#charts). The walk keeps 32,768 points at hand, and where two buckets do not fit, another pass runs one bucket ahead. `m4` without gaps takes one pass |
| An aggregate | A stretch of a [fold](../docs/internals/queries.md#folds). Bins take the place of windows |
| States | Its periods of one value, which the gateway joins at the seams |
| An export | Pages, each of which returns the inputs' last points for the next |

A derived value may hold from long before, and only a scan can tell. So each span reports when an earlier value would end in it, and which value holds at its own end, and the gateway fills in the rest.
For the value that holds into the range, and for a chart's neighbours, the inputs' last points are mostly enough. Otherwise the gateway scans outwards, from the nearest span on. Only that search is charged to the budget as it goes.
