# A long range counted a device twice that writes both tags at each change

State: fixed

**Found by** a tester of fixes, a model..

**How it showed.** One device had 600,000 readings at uneven steps, and changed its mode about every 20. Its `integral` was doubled, with no error.

**Cause.** The fix of [late_points_refuse_long_total](late_points_refuse_long_total.md). In its sample most changes lacked their twin, so the rest passed for two devices at work.

**Fix.** That fix is undone, as a refusal is the lesser fault.

**Tests.** `TestALongRangeCountsNoHandOverTwice`, seen to fail.

**Cost.** That bug is open again.
