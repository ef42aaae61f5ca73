# The page left out levels that held, and sloped where none did

State: fixed

Covers: page_drops_levels_without_asking, page_slopes_across_ended_holds, page_downloads_every_level

**Found by** a tester of the clients, a model.

**How it showed.**

- A cap under a condition that was true for an hour on each of 90 days got no line, and the panel said that the condition was never met.
- It said the same where the condition's field had no hold, and did not ask for one.
- Three points a month apart, with a hold of an hour, were joined by slopes in a range of 90 days.

**Cause.** The page let points stand for levels. It did not read levels within a pixel, weighed a missing hold by counts of points, and drew a line if the hold was within a pixel.
But a formula's level can begin with its condition, and have no point.

**Fix.** A held value is drawn wherever it holds and nowhere else, and a device is named as having no value only if an answer shows that.

- `spans.ts` reads every level. If they are over the budget, it reads each value's time in each 2,000th of the range. If that is too, the panel says so and names no device.
  A sampled line of over 200 points still skips the levels within a pixel, and its points stand for them.
- `coverage.ts` asks for how long a formula holds at each device. That shows whether a missing hold matters, and finds the devices with few points beside those that are drawn as lines.
- A line of over 200 points breaks where its hold ran out, at the gaps that the chart lists anyway.

**What failed.** Reading every level of each formula with a condition read one for each raw point of a dense input, at every refresh.
Five turbines at 1 Hz over a day took 75 MB in 25 s, against 39 KB, and forty were over the budget. So only the devices that are not sampled get every level.

**Still not drawn.** A level of a formula that has no point is left out, with no note, at two kinds of device:

- one with over 200 points and a limited hold, which is a line of its points;
- one with over 200 points that is sampled, if the level is shorter than a 2,000th of the range.

If over 256 other devices are beside such a one, they are treated as it is, and the panel says so.

**Cost.** A formula of held fields with a condition may take one more aggregate and one more `states`, and an aggregate for each of the condition's numbers that has no hold, plus one if there are several.
Its levels may be up to 524,288 spans, as a timeline's may, where they were 2,000 for each device. Past the budget it takes up to two more requests.

**Tests.** Six in `levels.test.ts`, from "a formula's levels are drawn though each is within a pixel and has no point" on.
