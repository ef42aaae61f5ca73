# The page refused 200 series over a long range

State: fixed
Covers: K29c

The project's records listed this as untried, and the page's fixer (a model) tried it.

**How it showed.** Over 400 slices, 200 series at the page's 1,500 points need 66.7 MiB by M4 with gaps, 90 MiB with gaps over 10 minutes, and 81.9 MiB by LTTB. All were refused.

**Cause.** The promise of 400 slices is for a chart without gaps, and the page always asks for them.

**Fix.** A panel that is refused up front asks again with 750 points, and then 375, and says that its steps are wider. M4 still keeps each series' extremes.

**Test.** `budget.test.ts`, whose three cases failed before.

**Cost.** Such a panel is coarser, and makes one or two refused requests first.

**What is left.** Each slice has a price of its own, which fewer points do not lower. Well past 400 slices a series, the page refuses 200 series by name, as the API does.
