# The page on the grid, and the roots of its faults
Status: current.

## Holding still

Live charts shimmered. We asked the demo for `vibration_1` of four turbines every 5 s, 13 times, and counted the picks between 19 hours
and 5 minutes ago that the answer before did not have. No tile was crossed in that minute.

| Share of past picks that changed at a refresh | Start `now-1d` | A typed start |
|---|---|---|
| `lttb-time` | 0 to 33%, and some in 10 of 12 | 28 to 92% |
| `m4`, without `align` | 56% | 54% |
| Either, on the grid | 0 | 0 |

Off the grid a sliding `lttb-time` has fixed buckets, but its first point moves, and on a periodic signal the new walk need not meet the old one.
A typed start changes the step at every refresh. On the grid the first point moves once in 32 steps, and a periodic line can still change whole then.

## The range on screen is the one asked for

The answer is up to 63 steps wider than the question. Showing all of it would be simplest, but the axis would then jump by a tile
and end in the future, and each press of `‹` would widen the view. So the page clips the lines and the CSV. It learns what `now`
meant from `X-Shardline-Time`, and gives the other panels that range. The count under a panel comes from the legend's aggregate, since `raw_points` includes the margins.

Stored summaries keep only the gaps that are longer than a step, and the page asked for those over a thousandth of the range, which can be less.

| Option | Why not, or why |
|---|---|
| A copy of the ladder in TypeScript | One more twin to hold equal |
| `"gaps": "auto"` | It judges a whole line, so no refresh is a patch |
| **`"gaps": "step"`** | One word in the API. The compact answer already says what length it became |

The price is budget. 240 series by `m4` over a day reserve 66.5 of 67.1 MB, and over two days they are refused. 200 series fit over 1, 2 and 7 days; we did not try longer ranges.

The compact format has a second kind of basis, with the step. Only a request for the grid gets it, so older clients never see one.

`bench --grid` passed its tests and then reported 8 wrong series on its first real run. The answers were right: a chart of the whole history
reaches past its start, where the generator has points and the cluster has none. The checker now knows where the history begins.

## Faults in 0.3.0

| Fault | Root | Now |
|---|---|---|
| A 2-hour outage was joined if another line had one of 12 hours | All sparse lines shared one look around the range, sized by the worst, and it asked for one column. Four picks cannot show that a sensor is steady, so it was allowed 17 intervals | Each line's own span sizes its look, which takes 256 picks. Sizes are powers of two, so like lines share a request |
| A sensor that sped up kept its old pace | The pace was cached until the view changed | No cache. A live view of sparse lines pays for up to three small charts at each refresh, for each size of look |
| Figures under the wrong heading | Each row was laid out alone | One table. It first scrolled sideways, where a cut `719000` read as `71`, so figures now lose digits until they fit |
| Search missed a value among 12,000 | The page filtered lists that the node had cut at 10,000 | The node matches: a look-up of two values for each word and label. Browsers resolve `..` in a path even when it is escaped, so the label can be a parameter |
| "node 3" for node-2 | About 20 messages printed IDs | They use names, and a test scans the source. Rewriting the finished message was rejected, as it may quote a user's selector |

## Scales for one name

Times and values alone cannot tell `value` in watts and degrees from a busy and an idle turbine. The first rule split a name wherever sizes differed tenfold, or two narrow bands lay far
apart, unless under an eighth of its series would split off. That would draw one idle turbine of four at full height. Series whose labels differ only in digits now stay together,
unless the name is `value`. Four turbines with names in words can still be split, and the legend then says so.

## Colours in links

A colour depends on what the page showed before, so that it stays when other series leave. Hashing the name would need no state, but gives two of four lines
the same one of eight colours 59% of the time. A link instead lists the colours that a fresh page might not give, which is usually none.

## What is drawn must be in the range

Six faults had right data and a wrong picture. Each came of a threshold that had been tuned to one example.

| Fault | The guess | Now |
|---|---|---|
| A stroke to the top at an edge | A line ran on unless its last point was within 1/600 of the edge. At 1/432 it was a vertical stroke | The slope decides, as that is what makes a spike. A steep run-on is level and dashed. Leaving it out would look like an outage, and cutting it at the line's own extent would still draw a false spike for a line that has a true one |
| Breaks beside a burst | The page looked around only if the gaps were half of the range | Any break in a row of gaps that touches an edge gets a look past that edge, sized by the gap. The old look is sized by the range, and would list no 10-minute gaps beside a burst of 10 hours |
| A failing turbine on an axis of its own | Sizes split a name, unless its labels differed only in digits | Values never decide what a quantity is, since an unlike size is just what a fault looks like. This replaces "Scales for one name". The price is that `sensor_1` and `sensor_2`, or `used` of memory and of disks, share an axis, and the smaller may lie flat |
| A click chose another line | Distance to points | Distance to the drawn segments picks the line, and then its nearest point is shown |
| Refused beside 60,000 ended series | The chart fitted, but the two for its edges repeated its selectors | They name the sampled lines. The earlier test had 80,000, where the first chart is refused and takes another path, so the test now steps through the counts |
| An outage of 13 intervals was joined | Unless the picks happened to look periodic, unseen intervals were taken for exponential, which allows 19 | The gaps that are *not* listed bound the spread, on the page and in the API's `auto`. Among 2,600 hourly readings with one gap over 3 hours, the limit is 6.8 hours |

The server cannot state the last fact either. The spread of intervals is in no summary, so it would have to read every raw time of a chart that now reads none.
A sum of squared intervals in each run's summary would do it, at the price of a new slice format. Without that, an unsteady sensor's outage is sure to be found from three steps up: in our test it was first missed at 2.7.

## How it works in 0.7.0

### Edges, parts and scales

A chart, its tooltip and its CSV have only points of the range on screen, and always each series' first and last. By M4 they also have its lowest and highest. The axis fits those points. A series that had begun and has no line in the range, such as a stopped turbine, is named under the legend.

A line runs on towards the nearest raw point beyond each edge. Where that would be steep enough to look like a spike, it goes on level and dashed. Only a line with no point in the range is scaled by where it crosses.

**LTTB** and **M4** draw on [the grid](../docs/reference/http-api.md#the-grid), so a live chart's past changes only when its points do, its start crosses a tile, or the step changes. Where an edge cuts a step, the part inside shows its own first, last, lowest and highest point, which takes two more small requests.

A panel of up to 256 series that is over the [budget](../docs/reference/limits.md#queries) of one request is read in parts, on one snapshot. So 200 series fit over any range that one of them fits, by any method and with gaps. Series that ended before the range do not count. If they are tens of thousands, only series with a point in the range are drawn, and the others are not named. A duration for gaps that finds too many gaps is still refused.

#### Scales

Series of one quantity always share a scale, so a failing turbine lies far below the others. The name tells the quantity, digits aside, so `T1_kW` and `T4_kW` are one. For the name `value`, so do the labels `_measurement`, `sensor`, `field`, `metric`, `signal`, `channel`, `quantity`, `unit`, `entity_id` and `topic`.
Quantities of unlike sizes get scales of their own, which the legend names.
