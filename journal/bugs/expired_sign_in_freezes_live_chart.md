# A live chart froze if its sign-in expired between two requests

State: fixed

**Found by** a run of CI, in which the browser test of an expiring sign-in failed.

**How it showed.** The user closed the dialog, and the chart stayed. It was never refreshed again.

**Cause.** The chart had come, and only a request for what goes with it got 401. That ended the refreshes, but failed no panel.

**Fix.** Any 401 of a load fails all its panels.

**Tests.** A case in `signin.test.ts` forces that order, and failed as CI had. No tester has tried this fix.

**Cost.** None.
