# `--busy-rate` did not hold beside light queries

State: fixed
Covers: busy_rate_does_not_bind

**Found by** the tester of the operator's tools, a model, as a lead.

**How it showed.** A backup moved 7 to 13 MiB a second at a limit of 8 KiB.

**Cause.** A node counted as busy only if a step of the backup met a query at work. Short queries are hardly ever met.

**Fix.** For backups and restores, a node is also busy for a second after it answered a call of a query.

**Test.** `TestBusyRateHoldsBesideLightQueries` took 0.2 s for the backup before, and takes 8 s.

**Cost.** Backups and restores beside any steady queries now keep to the rate, as the manual says.
