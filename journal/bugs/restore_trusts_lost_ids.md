# A restore could trust series IDs that a reign had lost

State: fixed

**Found by** a model that read the code of reigns as a sceptic, before their release.

**How it showed.** A leader that was cut off from the control group reported the series as defined, and its node kept that in its plan.

**Cause.** Nothing covered the entries. Had a write taken the IDs in the next reign, and the node led again, it would have adopted files that name other series.

**Fix.** The series count as defined only once a cut covers them.

**Test.** `TestSeriesAreNotDefinedByAnEntryThatMayBeLost`.
