# A stored value holds across lost points of the kept time

State: partly fixed
Covers: reload_ends_at_marker_of_longer_rule, reloaded_point_takes_a_real_marker

**Found by** a tester of held values, a model. The two that this covers came with the [record of lost spans](../lost-spans.md), and were never released.

**How it showed.** A field that was kept for 30 days was renamed onto one that is kept for good, and had one older point. That point's value held for the 269 days that had expired.
After a lifted rule and a reload, a number held for 1 ns, and a value that a stale marker had ended held again.

**Cause.** Lost spans ended only spared values, and no stored point. A field was looked at again only for writes up to its marker, though later ones can free it.
And a lost point that was stored again still got a marker, which took the place of a written one.

**Fix.** The field spares a marker at the start of the latest lost span that follows a stored point. Any write up to the end of such spans has the field looked at again, which costs a few look-ups for each of its columns.
The tester's model then showed that a delete skipped a device with only lost points in its range, which so went on ending values. It now visits those too.

A field spares only one marker, so a value still held across a second span, or beside a written marker. A series now logs the start of every such span as an end, and that marker has gone. So has the one that ended a spared value there, for which the tester's model had seen a value dropped.
Ends come with a scan's plan, as one more series that ends values, so no worker needed a change. They are worked out when the log is applied, since the bounds of runs that they rest on change with merges, and a snapshot's answers must not.
At first a plan with only ends billed a series, so the gateway took it for a dropped one and asked again until its timeout. The tester's model found that in one run of ten.
It then showed that lost points before the cut-off need ends too, if the field's marker lies at a later one in the kept time.
A logged value takes 24 more bytes, and an end 8. We did not write real markers: a replacement of the lost points would have left those in place.

A point that was stored inside a span still held to the span's end, so the last value of a partial reload could hold for months. Any such point even had the whole span count as back.
Now a span is back only if its last point is. Otherwise the latest point or value inside it ends after a nanosecond. A scan works that out, as logging it would add 300 bytes for each series and write of a reload, for as long as snapshots last.
It costs a look at the state for each such span that a query meets, and up to three small calls for each slice.

**Still open.** A point that is stored inside a lost span holds up to the next one that is stored there, though lost points may have lain between. A point inside a lost span of another kind holds up to that span's end.
The other way round, the last point of a partial reload should hold until the lost one after it, and does not. Nor does that of a whole reload, if a delete has cut the span's end, or release 0.6.1 expired it.
A rename of a part of a span takes that part along, though it may have had no point, and so can end a value of the new name. Under release 0.7.0, all the time before a spared value is one span.

**No bounded record can be exact.** Let a span have n lost points. Relax the rule, and store a point at any time t inside it. Its value must hold up to the next lost point, and no further, so the answer names that point.
One such probe for each copy of the cluster would spell out all n times. Two histories that leave the same record get the same answers, so the record must tell all sets of n times apart. It would grow with the history that retention is there to free.

**Nor can it err only towards no value, and stay of use.** Take two stored points at a and b inside a span. The record fits a history with no lost point between them, which is any reload, and one with some.
To be never wrong, it must let no reloaded point hold, so `states` over a restored month would be empty.

| Option | Why it lost |
|---|---|
| A count and a digest of each span's times, and no value inside it until they match | It takes a read of every expired point. It knows only a whole reload with not one point more or less, and leaves every other without values |
| Let a value inside a span hold for its widest gap | Wrong values would last less long, but still show. Spans would need that number through every union and cut, and scans a hold that varies with time |
| Keep the times of up to some thousand points | It only moves the limit, at kilobytes for each series. Up to 8 are kept now |

**Tests.** Those in both files `spared_kept_time_test.go`. `TestAPointThatIsStoredAmongLostOnesEndsAtTheNext` and `TestTheLastPointThatIsStoredAmongLostOnesHoldsUntilTheNext` are expected to fail.
