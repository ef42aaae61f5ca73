# A stored value holds across lost points of the kept time

State: partly fixed
Covers: reload_ends_at_marker_of_longer_rule, reloaded_point_takes_a_real_marker

**Found by** a tester of held values, a model. The two that this covers came with the [record of lost spans](../lost-spans.md), and were never released.

**How it showed.** A field that was kept for 30 days was renamed onto one that is kept for good, and had one older point. That point's value held for the 269 days that had expired.
After a lifted rule and a reload, a number held for 1 ns, and a value that a stale marker had ended held again.

**Cause.** Lost spans ended only spared values, and no stored point. A field was looked at again only for writes up to its marker, though later ones can free it.
And a lost point that was stored again still got a marker, which took the place of a written one.

**Fix.** The field spares a marker at the start of the latest lost span that follows a stored point. Any write up to the end of such spans has the field looked at again, which costs a few look-ups for each of its columns.
A single lost point leaves the undeleted spans when its value gives way to an earlier one. If a written marker must still make room, the logged values that it had ended go with it.
The tester's model then showed that a delete skipped a device with only lost points in its range, which so went on ending values. It now visits those too.

A field spares only one marker, so a value still held across a second span, or beside a written marker. A series now logs the start of every such span as an end, and that marker has gone. So has the one that ended a spared value there, for which the tester's model had seen a value dropped.
Ends come with a scan's plan, as one more series that ends values, so no worker needed a change. They are worked out when the log is applied, since the bounds of runs that they rest on change with merges, and a snapshot's answers must not.
At first a plan with only ends billed a series, so the gateway took it for a dropped one and asked again until its timeout. The tester's model found that in one run of ten.
It then showed that lost points before the cut-off need ends too, if the field's marker lies at a later one in the kept time.
A logged value takes 24 more bytes, and an end 8. We did not write real markers: a replacement of the lost points would have left those in place.

**Still open.** A value that is stored inside a lost span holds across the rest of it, up to its last point at most. The span does not keep its points' times, and nothing tells one such point from a whole history that is loaded again.
To keep those times would take as much room as retention frees of them.

**Tests.** Those in `spared_kept_time_test.go`, and `TestEachStretchOfLostPointsEndsTheValueThatIsStoredBeforeIt`. `TestAPointThatIsStoredAmongLostOnesEndsAtTheNext` is expected to fail.
