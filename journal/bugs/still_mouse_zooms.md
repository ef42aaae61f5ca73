# A chart that passed under a still mouse zoomed

State: fixed
Covers: new

**Found by** the page's test of double-clicks, which failed in one run of three.

**How it showed.** A double-click in a legend opened a panel, and sometimes also changed the range.

**Cause.** The first click scrolls the charts, so the second can press one that then moves on. uPlot has seen no movement there, and takes the leaving mouse for a drag to 10 pixels left of the chart.

**Fix.** A selection counts only if the mouse has moved since the press.

**Test.** "a chart that passes under a pressed, still mouse does not zoom", in the page's `drawn.test.ts`.
