# A panel counted series that ended before its range against its limit

State: fixed
Covers: new (a gap in the fix of K29c)

**Found by** The tester of the fixes to InfluxQL and the page..

**How it showed.** A panel of 200 series over 900 slices failed with "Choose fewer series", because its selector also matched 60 series that had ended long before.

**Cause.** To read a panel in parts, the page lists the series that began by the range's end, and held all of them to its limit of 256.

**Fix.** Series whose last point is before the range are left out of the list.

**Tests.** `series that ended before the range do not count`, in the page's `budget.test.ts`. It failed without the fix.

**Cost.** None.
