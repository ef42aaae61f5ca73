# How the page reads and draws 200 series
Status: current. [page-on-the-grid](page-on-the-grid.md) replaces the gap length and the look around a sparse series.

Measured in headless Chromium with no GPU, on a shared 32-core machine, against a mock node that served the fleet
generator through the real Arrow writer. The data is the worst shape we have: 200 vibration series of 1,500 points, in
one panel of a 1400 x 800 window.

## Reading times

A nanosecond time is about 2^60, and `JSON.parse` rounds it to a multiple of 256 ns. The 50 kHz sample file would chart
well enough, but its CSV would name times that are not stored. Medians of 7 runs:

| Decoder | Bytes | ms | Exact |
|---|---|---|---|
| `JSON.parse` | 7.6 M | 30 | no |
| `JSON.parse` with a reviver that calls `BigInt(context.source)` | 7.6 M | 326 | yes |
| Quote each `"t":[...]` with a regular expression, parse, split, `BigInt` | 7.6 M | 62 | yes |
| Arrow, read by flechette | 4.8 M | 1.3 | yes |

Arrow won: the columns are views of the response's own buffer. Error bodies are still JSON, and use the quoting trick.

## Drawing

uPlot wants one time axis for all series. With jittered times that is up to 300,000 rows by 200 columns, so it was not
built. uPlot also works in float64 with a finite table of tick steps, while a chart may span 2^64 ns or hold 1.7e308. So
it gets two axes from 0 to 1 and our ticks, and supplies the layout, cursor and drag. The page paints the lines itself.

Longest frame / time until painted, in ms, middle of 3 runs:

| Painter | 1x screen | 2x screen |
|---|---|---|
| 1.25 px pen, all at once | 3,565 / 3,583 | 5,136 / 5,166 |
| Pen of one device pixel, all at once | 318 / 346 | 724 / 743 |
| The same, in slices of 8 ms | 33 / 517 | 38 / 1,316 |

The losers are the winner with `SLICE_MS` made huge, and then also with the pen always wide. The pen is worth 7 to 10
times, and slicing buys a responsive page with 50-80% more total time. Each slice reads one pixel back, because a canvas
may otherwise only record the strokes and rasterize them together later. The panel was 60% of the window's
height. At today's full height the sliced painter takes 45 / 1,021 and 46 / 1,762.

The first version chose the pen by the number of lines in a panel. That leaves 25 panels of 8 noisy lines on the slow
path, so the pen now also depends on how far a line travels up and down.

## One snapshot for all panels

- One request for everything would need a selector matcher in the browser to share out the answer, and one bad panel
  would fail them all.
- All panels at once, asking again where tokens differ, would nearly double the work under live ingest.
- **Chosen:** the first panel fetches the snapshot and the node's `now`, and the rest follow together. If it fails or takes
  250 ms, the next starts without it, and the loser of that race asks again. The price is two round trips in a row.

These were reasoned about, not measured.

## What counts as an outage

One fixed length cannot serve a 10-minute logger and a 50 kHz one. The page asks for gaps over 1/400 of the range, which
bounds them at 400 a series, and keeps those over 4 times the series' usual interval. The first guess at "usual" was the
upper quartile. The first screenshot showed it breaking a healthy deadband temperature, whose intervals have a long tail.
It is now the 95th percentile. Where that is shorter than the gaps asked for, it has to be estimated: the mean interval
broke the same sensors again over 3 hours, so a series with many gaps gets up to 3 means. No rule on times alone can tell a stuck deadband sensor from a dead one, so the user can
name a length.

Two cases beat that rule. A range that holds only an outage's two edges has one interval, which is then the usual one. No
rule inside the range can help, so for a series with under 8 points the page looks at 17 times the range, up to three
times over, once for each view. And 3 hours is 1/720 of 90 days, so it was never asked for, and is under a pixel when it
is. The share is now 1/1,000 (1/1,500 would take 200 series of `m4` to the edge of the budget), and a narrow outage gets a
wedge on the axis. Widening the break itself was rejected: with a short gap length chosen it would erase every point.

The percentile has since given way to the rule of `"gaps": "auto"`, which allows for random intervals. The page has its own
copy, and a test compares the two. Asking for `auto` would be simpler, but the rule needs every gap and pick of a line, so
each live refresh would cost as much as an open.

## What the mouse points at

The first version took each trace's point nearest in time and then the nearest of those. At 1,500 points to 600 pixels a
spike is rarely its trace's nearest in time. All points within 16 pixels now compete. In other panels the nearest pick
may be hours from the time pointed at. Asking the cluster for the raw value at every move of the mouse would show a point
that is not on the line, so the legend shows the pick with its time.

## How it works in 0.7.0

### Where a line breaks

A line breaks at an outage, which the cluster finds in the raw points. An outage too narrow to see is marked by a wedge on the time axis. By default an outage is a silence that is
longer than a step of the chart, which is about a pixel, and [too long for the series' own pace](../docs/reference/http-api.md#gaps).

- A sensor that mostly keeps one period is also out after five periods, whatever shorter dropouts lie near. It gets a few more if it often misses a reading.
- Three like intervals in a row are a slow pace and no outage. Nor is a shorter one next to them, as beside a burst.
- The picks of a sensor with no fixed period show little of its pace, so a silence of under three steps may be joined until you zoom in.
- If the range has too few points to show the pace, the page looks around it. It also looks past an edge at which a line would break. If that request fails, the panel says so, and breaks the line wherever it cannot tell.
