# Parts of a long range passed by chance, and doubled its total

State: fixed

**Found by** a tester of fixes, a model.

**How it showed.** Among 100 sites, one device changed its mode every 4 to 12 points, and wrote both modes for an hour a day. Of 31 long ranges, 10 had twice the true `integral`, with no error. No release had it.

**Cause.** The second fix of [late_points_refuse_long_total](late_points_refuse_long_total.md). It counted the parts that passed, and forgave two of eight. A part with that hour had over a tenth of its points side by side, though the whole range had not.

**Fix.** That fix is undone, so the long range is refused again.

**Tests.** `TestADailyHourInBothModesDoublesNoLongTotal`, seen to fail.

**Cost.** That bug is open again.
