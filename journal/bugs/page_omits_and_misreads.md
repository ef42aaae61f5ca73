# The page left things out, or misread what was typed, with no sign

State: fixed

**Found by** testers of release 0.6.1, models, in Chromium. Three more faults came from [guessed holds](ramped_setpoint_passes_for_dead.md).

| How it showed | Cause | Fix |
|---|---|---|
| A southern turbine was compared with the northern mast | With follows no variable that it does not name, and was shown nowhere | It is under the chart, whatever the title |
| A turbine that had stopped was missing from "199 series" | Blank lines were dropped | They are named, with their last points |
| `power^2` drew an exclusive or | InfluxQL's meaning | The page refuses `^`. The API keeps it |
| The CSV lacked the edges of gaps | It was made from the picks, and the tooltip from the trace | Both come from the trace |
| `1200` in From was in 1970 | Only numbers of 6 digits or more were refused | All under 18 are, but for years, days and 0 |
| The tree kept a revoked token's names | Only the buttons reloaded the lists | So does the end of any refused token |
| A link to a turbine of another site gave empty panels | Only the boxes made variables agree | Links do too |
| Lists and banners went on saying that nodes were down | Only panels and the search tried again | All do |
| A formula's legend opened an error, and a curve's a plain line | The options were dropped | They go along |
| The pointer could not pick a fault beside a shorter state | It took the shortest | It takes the one that is drawn there |
| Timelines' names were cut alike | The gutter has 110 pixels | Long names get a line each |
| A silent mode counted as its last state | Timelines had no hold | They take one, and show the rest as unknown |

Also mended: the list missed later series, `Power {avg}` was taken for a selector, Escape kept an edit, a file's name lost letters, and the parser's own words showed.

**Tests.** The page's `finding.test.ts` and `typed.test.ts`, "the CSV has the edges of gaps, as the tooltip does", and "a silent mode is unknown once it has a hold".
