# An alert could not be reached, or did not name its device

State: fixed

**Found by** a tester, a model, in Chromium.

**How it showed.** Of 201 alerts, the oldest had no row. Two alerts of one turbine showed only their rules. The arrow keys did nothing there.

**Cause.** The list was cut at 200. Rows were named like a legend's, by the labels in which they differ.

**Fix.** A last row brings the next 200, and the arrow keys move among them. A device is named by all its own labels, and by more if two would read alike.

**Tests.** `alerting.test.ts`.

**Cost.** None.
