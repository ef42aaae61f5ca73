# A setpoint was drawn as a slope, or not at all

State: fixed

**Found by** a tester, a model, in Chromium.

**How it showed.** A field with the hold `forever` went from 1000 to 500. The day before the change showed a slope, and the day after "No points in this range".

**Cause.** Lines joined points, and never looked at holds.

**Fix.** Such a field is [drawn as levels](../holds-on-the-page.md#drawing-a-value-that-holds), from `states` at the chart's snapshot.

**Tests.** `levels.test.ts` and `expired.test.ts`.

**Cost.** One request of `states` for a panel with such a field, and a look-up if its hold may be `forever`. Every panel now waits for the stored holds.
