# The page asks for holds, and guesses none

A formula across clocks needs to know how long each value holds. Release 0.6.1 worked that out from samples of each input. But a setpoint that was ramped has the very points of a sensor that died, so each better guess moved the fault.
Testers got 9,738 of 267,840 points for one formula, and five hours of a dead sensor in another.

**The rule.** An input takes the panel's Hold, or else its field's stored one. With neither, a number counts only at its own time, and the panel asks if that leaves a point out.

## What to draw before the answer

Only the last was built. The others fail by construction.

| Option | Why not |
|---|---|
| No limit, as in the API, with a note | It draws a dead sensor's last value. And the note could not tell a mild case from a bad one without a guess |
| Nothing | One missing cell in a year's file would block the chart of fields that are written together |
| **Only the points at which all such inputs were written** | Each is right under any answer |

Text and timelines keep no limit, since a state at only its own time would show nothing. The panel says so each time.

## Whether it matters

A longer hold only adds points, and changes none. So two counts decide it exactly: one with 1 ns, and one with no limit. If they differ, one more for each input finds those to ask about. Fields with a stored hold cost no request but the list of fields, where the guess took a sample of each input and up to four wider looks.

## Traps

- A value of 1 ns stops holding after each point, so a line that broke where it stops would be only dots. That request takes no limit for such inputs, and the line breaks at its gaps.
- Two clocks may never meet. The search for a chart's neighbours would then scan the whole history, so a panel that has a question asks for none.
- A band has other devices than its panel, so it is counted too.
- In 0.6.1 a Hold of `10m` covered a number in Where only if it looked like a sensor. Covering all would end a mode after ten minutes, in boards that were right. So it covers none of them, and the panel asks if that matters.
- With a hold, a device that has been silent for long is not among the states at all. A look-up gives it a timeline that is all unknown.

## Drawing a value that holds

### The problem

The page joined points by straight lines. For a setpoint that is sent only on change, that showed values which it never had, and nothing after its last point.

### Options

Only the last was built. The others were ruled out by cases, and not measured.

| Option | Outcome |
|---|---|
| Steps through the chart's picks | Wrong once a line is sampled: a pick does not hold until the next pick |
| Steps from the chart's gaps and neighbours | Needs no request. But it cannot see a text or a stale marker that ends a value, nor a value whose point has expired, and it fails with gaps off |
| All of `states` | Exact, but a busy flag has more spans than an answer may |
| `states` with a `min_length` of a 2,000th of the range, and the chart's points between those spans | Chosen. At most 2,000 spans a series, so 256 series fit in one answer. What is left to the points is narrower than a pixel |

### Which fields

A hold of `forever` always gives levels. A limited hold may be a sensor's or that of a setpoint which repeats itself, and points cannot tell which. A level never shows a value that a sensor did not report, so both get levels.
But `states` reads every raw point, and a live panel of 200 sensors would trade its small differences for megabytes. So a limited hold gives levels only up to 200 points in the range, where the steps are some pixels wide.

That leaves one case. A field with a limited hold and over 200 points in the range is a line, and breaks at a long rest as at an outage, though its value may have held.

A formula has levels if all the inputs of its expression would. Its `states` then also show where it starts again with its condition, at which it has no point.
