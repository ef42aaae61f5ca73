# The page hid a spike at the edge of its range, and drew one from outside it

State: fixed
Covers: page_1, page_2

A tester (a model) whose part was the page found both in Chromium, at 0.4.0.

**How it showed.** By M4, a spike of 500 a minute into a week was missing from the chart, the tooltip and the CSV, if a 600 lay just before the start.
A spike just before the start was drawn at the edge, and the axis reached 350, which no point had.

**Cause.** The grid picks over whole steps, and the page clipped afterwards. All of an edge step's picks can lie outside the range.
The line was then run to the edge between two picks, which need not be neighbours, and that value set the scale.

**Fix.** `edges.ts` asks for each end's part of its step as one M4 column with neighbours, on the chart's snapshot. That gives the first, last, lowest
and highest point inside, and the true raw point outside. The axis fits the points in the range alone, and a line that already ends at the edge is not run on.
The second half also mends Classic, which stretched its axis if the spike was the very next raw point.
Drawing off the grid would have been simpler, but a live chart would shimmer again and long ranges would lose their stored picks.

**Test.** `edges.test.ts`, whose 8 tests all failed before. `grid.test.ts` asks for the exact first and last point, where it allowed 5 steps' play.
"lines run to the edges" has a longer second range: in the old one the line enters below the lowest point in range, and so off the scale.

**Cost.** Two more requests for each panel at each load or refresh, one round trip later, each over less than a step. There are none if the answer has all raw points.
If they fail, the panel fails.
