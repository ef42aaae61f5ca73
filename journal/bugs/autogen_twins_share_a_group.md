# `GROUP BY *` did not part a device that was written with and without `_rp=autogen`

State: fixed

**Found by** a tester, a model, in the fix of [autogen_tag_hides_series](autogen_tag_hides_series.md).

**How it showed.** The same eight points were written both ways. `lttb` was refused with the advice to add `GROUP BY *`, which it had. `integral` gave one row with the sum of both.

**Cause.** The default policy selects both series, but `_rp` counted as no tag. The names `_none` had the same fault.

**Fix.** `*` also groups by `_db`, `_rp` and `_measurement`, where the series of one measurement differ in them.

**Tests.** `TestGroupingByAllTagsPartsADeviceWithAndWithoutThatLabel`.

**Cost.** Such groups have one tag more than in InfluxDB.
