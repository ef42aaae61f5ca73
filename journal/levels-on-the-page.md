# Drawing a value that holds

This decision stands.

## The problem

The page joined points by straight lines. For a setpoint that is sent only on change, that showed values which it never had, and nothing after its last point.

## Options

Only the last was built. The others were ruled out by cases, and not measured.

| Option | Outcome |
|---|---|
| Steps through the chart's picks | Wrong once a line is sampled: a pick does not hold until the next pick |
| Steps from the chart's gaps and neighbours | Needs no request. But it cannot see a text or a stale marker that ends a value, nor a value whose point has expired, and it fails with gaps off |
| All of `states` | Exact, but a busy flag has more spans than an answer may |
| `states` with a `min_length` of a 2,000th of the range, and the chart's points between those spans | Chosen. At most 2,000 spans a series, so 256 series fit in one answer. What is left to the points is narrower than a pixel |

## Which fields

A hold of `forever` always gives levels. A limited hold may be a sensor's or that of a setpoint which repeats itself, and points cannot tell which. A level never shows a value that a sensor did not report, so both get levels.
But `states` reads every raw point, and a live panel of 200 sensors would trade its small differences for megabytes. So a limited hold gives levels only up to 200 points in the range, where the steps are some pixels wide.

That leaves one case. A field with a limited hold and over 200 points in the range is a line, and breaks at a long rest as at an outage, though its value may have held.

A formula has levels if all the inputs of its expression would. Its `states` then also show where it starts again with its condition, at which it has no point.
