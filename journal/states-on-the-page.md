# States, formulas, curves and bands on the page, and a demo that has them

The API could answer questions about states and several signals, but the page drew only stored numbers. The demo's power ignored its wind, so nothing there could show a power curve.

## Timelines

A grid dip lasts 2 s, and a pixel of a 90-day chart is about 4 hours. The rule was that no state may be hidden. Only the last option was built, as the others break the rule by construction.

| Option | Why not |
|---|---|
| The longest state of each pixel | Hides exactly the states that are looked for |
| Widen short spans, and paint them last | A fault is always followed by a start. Both are short, so one covers the other |
| Stack all states of each pixel | Every boundary gets a notch, and a fault only a part of the height |
| **Widen to 3 pixels, stack the spans of under 9, and lay those over the longer ones** | A long span loses at most 3 pixels at each end, so it keeps 3. A seeded test checks that for every span |

The page asks for spans, since the read-out and the keyboard need their exact ends. Past the API's 524,288, it asks for each state's time in 1,000 windows, which hides none either.

States were to be only an option of a panel. But then the list of series had no text, and a panel of `mode` said to check the spelling. So a selector that picks only text is a timeline too. One that has plainly given a line costs no look-up.

## Formulas

The page asks again for some lines by name, to learn their edges and their pace, and to split a panel that is over budget. A derived line has no such name. One item for each device would meet the limit of 256 formulas, and its selector could match a device with more labels.
So the later requests repeat the formula and drop the lines that were not wanted, and such a panel is never split.

To the API, a misspelt field is no mistake: it gives no series. The page therefore looks up the devices' fields itself, in the dialog and when a formula gives no line.

## Curves and bands

A curve reuses the chart, legend and tooltip, with thousandths of a bin in place of nanoseconds.

The band was at first only the 10th to 90th percentile. With 8 turbines the 10th is the lowest, so one cold bearing after a service filled half of the chart. The quartiles are now drawn darker.
Windows shorter than the sensors' period would each hold another part of the fleet. Held values would mend that, but need a scan of all raw points, and keep a dead turbine in the band. The windows instead follow the period of the chart's own lines.
A fleet that is over the budget gets longer ones. For a day of 40,000 ten-minute series, 15 minutes were refused, and hours took 1.7 s in all, in one run on 3 cores with the browser ranking the means.

## The demo

A benchmark fleet's series is a pure function of time, so that any answer can be checked. Energy as the integral of power, and heat that lags behind load, do not fit that. The demo is a simulation in steps of a second, and the fleets are untouched.

| From the start to the link, on 2 cores | Points | Seconds, in turn |
|---|---|---|
| 0.5.0: 4 turbines of 60 unrelated sensors | 51.9 million | 3.8, 4.1, 4.5 |
| 8 turbines of 14 fields, and 2 masts | 22.3 million | 2.7, 3.2, 3.2 |

The gain comes from fewer points. Recipes need the same answers in every run, hence `--until`. Their test can fill in what a command prints, which alone would only pin the program to itself. So a second test works out the figures by plain loops over the simulated points.

## Left open

- A condition that is seldom true leaves a line with few points. The page then looks far around the range for its pace, which for a formula is a scan. If a chart listed where a derived value stops holding, it would need no pace, and would break even where the condition is false for under five periods.
- Timelines take no formula, and are not in the CSV.
- A curve has no scatter of raw points, and no band.
