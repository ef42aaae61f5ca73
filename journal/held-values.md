# What ends a held value

**Problem.** A historian marks an outage with a word, as in `running="I/O Timeout"`. A field's numbers and its text are two series, so the last number held through the outage: a day that ran 6 of 12 known hours had a mean of 0.75, and its states added up to 42 hours.
One number also hid all of its field's text from `last`, states and exports. Prometheus' stale markers need the same end, and so does `integral`.

**Rule.** A value holds until the next point of its series or of one of its *enders*, or for its hold. Only a number ends a value at that value's own time.

## Where the enders meet the value

No option was timed. Only the second was built.

| Option | For | Against |
|---|---|---|
| Each ender is one more input of the program | Carries, spans and pages work unchanged | 32 inputs become 96. Every line pays for feeds that nearly all lack, or needs a program of its own. Each row needs the time of each input's last point, which columns do not have |
| **Merge them into the input, as points with the value NaN** | A null column already means "holds nothing", so the evaluator, the holder and an export's pages are unchanged. A span with no ender runs the code that it ran before | A string that a number ends at its own time is lost as a point. `count` of held text therefore takes a second pass, in the spans that have both kinds |
| Store an end in the numbers when text is written | No work in a query | Late points and deletes of one series would have to change the other, and old data would lack the ends |

## Finding them

Asking for both kinds of every selector would bring the plans of all numbers to a request for text. A second look-up by name would add two rounds to every scan.
So a replica adds the enders of each series that it selects, whether or not that series has a point in the span. The last part matters: a number's last point may lie before the range, and the text that ends it inside.

## Holds

A hold was a property of a request's item. With stored holds it differs from line to line, so an item has a variant for each distinct hold, and lines of equal holds still share one program on the wire.
`forever` is the largest int64 in a request and zero in a program. Left as the largest int64, a point before 1970 would have stopped holding before the end of time.
Nothing caches a formula's points, and a refresh sends derived lines whole, so a changed hold has nothing to outlive.

## Coverage with `by`

The mean of the shares needs a number of series. Counting those that hold a value in each window would hide the very outages that the function is for. Counting all that the selector ever matched would count a turbine that was scrapped years ago.
We count the series that the same request brings without `by`, so a client can check the result from that answer. The cost: a sensor that is silent for the whole range counts only if it is named.

## InfluxQL

A statement has one column for a field. An error for a field with both kinds would fail a panel at its first outage, and a second column would shift those that programs read by place.
So the column has both kinds, where the statement needs no numbers of that field. That costs such a statement one listing of text. Always adding the text's input would have needed no listing, but doubled the cells that the statement is charged.

**Tests.** `TestHeldValuesEqualTheModel` and `TestHeldValuesUnderFaults` compare all kinds of scan with `sim/derived`, whose model knows only lists of points and of stops.
