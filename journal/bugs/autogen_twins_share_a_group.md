# `GROUP BY *` does not part a device that is written with and without `_rp=autogen`

State: open

**Found by** a tester, a model, in the fix of [autogen_tag_hides_series](autogen_tag_hides_series.md).

**How it showed.** The same eight points were written both ways. `lttb` was refused with the advice to add `GROUP BY *`, which it had. `integral` gave one row with the sum of both.

**Cause.** The default policy selects both series, but `_rp` counts as no tag.

**Fix.** None was tried, as it was found too late. The earlier fix stays, since its bug hid points with no error.

**Tests.** `TestGroupingByAllTagsPartsADeviceWithAndWithoutThatLabel` is expected to fail.

**Cost.** None.
