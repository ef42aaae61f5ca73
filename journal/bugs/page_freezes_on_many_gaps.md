# A line of nothing but gaps froze the tab

State: fixed

**Found by** a tester, a model, in Chromium.

**How it showed.** With gaps over a minute on points every ten minutes, three years took 7 s, and twenty took 85 s.

**Cause.** Each point got a dot and a wedge, all in one path, which is slow to fill where its parts overlap.

**Fix.** A pixel gets at most one dot and one wedge, and each dot is filled by itself.

**Tests.** `levels.test.ts`.

**Cost.** None.
