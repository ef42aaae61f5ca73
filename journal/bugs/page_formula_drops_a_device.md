# A formula left a device out with no word

State: fixed

**Found by** a tester, a model, in Chromium.

**How it showed.** A turbine that lacked an input, or had never met Where, had no line and no note.

**Cause.** The note on absent lines came from the chart, which knows only devices on which the formula has had a point.

**Fix.** The panel lists the devices of its selectors, and names those that are neither drawn nor in that note. A measurement that is left out whole is named once.
Since `AND` and `OR` go by one side, a misspelt name no longer empties the chart either, so such formulas are checked for one even if they have lines.

**Tests.** `levels.test.ts`.

**Cost.** A listing of up to 10,000 series for each formula, once a minute when live. One look-up more with `AND` or `OR`.
