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

**Still open.** A field spares one marker, and a stored value cannot be dropped as a spared one can. So it holds across lost points of the kept time if the field needs its marker elsewhere, or has spared a written one.
So does one that is stored inside a lost span, whose points' times are not kept, or a text at the very time of a lost number. None of this reaches past the last lost point.
To end them all, scans would have to read the spans themselves.

**Test.** Those in `spared_kept_time_test.go`. `TestEachLostSpanEndsTheStoredValueBeforeIt` is expected to fail.
