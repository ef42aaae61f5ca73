# The page drew false spikes, false outages and a failing turbine that looked healthy

State: fixed

**Found by** a tester in Chromium. The API's points were right each time.

**Causes and fixes** of the six larger faults are in [page-on-the-grid](../page-on-the-grid.md#what-is-drawn-must-be-in-the-range). The smaller ones:

| Fault | Fix |
|---|---|
| `cols=3` kept three columns on a phone, and names wrapped over five lines | `cols` is an upper bound. A cramped name gets a line above its figures |
| Back after singling out also undid the zoom | Singling out and sorting are steps of the history |
| `2010` and `20240301` were nanoseconds | They are a year and a day. Seconds and milliseconds are refused by name |
| × was lost after editing a title, and a double-click opened two panels | × takes no focus. Buttons that open or close ignore a second click, and so does a chart that has moved under it |

**Tests.** `drawn.test.ts` reads the canvas, and `TestAnUnsteadySensorsOutageIsFoundOnceItIsThreePointsWide` checks the API's rule.
