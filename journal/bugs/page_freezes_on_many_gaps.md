# A line of nothing but gaps froze the tab

State: fixed

**Found by** a tester, a model, in Chromium.

**How it showed.** With gaps over a minute on points every ten minutes, three years took 7 s, and twenty took 85 s.

**Cause.** Each point got a dot and a wedge, all in one path, which is slow to fill where its parts overlap.

**Fix.** A pixel gets at most one dot and one wedge, and each dot is filled by itself.
Three years within a range of 21 then loaded in 2.2 s on busy cores. With 1,050,000 points the cluster refused the chart, so twenty years were not timed.

**Tests.** `levels.test.ts`.

**Cost.** None.
