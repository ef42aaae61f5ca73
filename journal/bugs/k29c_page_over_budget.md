# The page refused 200 series over a long range

State: fixed
Covers: K29c

The project's records listed this as untried, and the page's fixer (a model) tried it.

**How it showed.** Over 400 slices, 200 series at the page's 1,500 points need 66.7 MiB by M4 with gaps, 90 MiB with gaps over 10 minutes, and 81.9 MiB by LTTB. All were refused.

**Cause.** The promise of 400 slices is for a chart without gaps, and the page always asks for them.

**Fix.** `parts.ts` lists a refused panel's series at one snapshot, and asks for halves of them until each part fits. The legend's figures, "All" and the look around a range do the same.

The first fix asked again with 750 and then 375 points. That made charts coarser, and still failed short of 2,160 slices, as each slice has a price that fewer points do not lower.

**Test.** `budget.test.ts`: 200 series over 90 days of hourly slices. All its cases failed with the first fix.

**Cost.** Such a panel takes several requests, one after another, some of them refused up front. Its live refreshes bring whole lines.
