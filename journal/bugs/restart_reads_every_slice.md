# A restart read the whole disk

State: fixed
Covers: restart_reads_every_slice

**How it showed.** A node was ready only after 2.5 to 4.8 s for each GB, beside dashboards.

**Cause.** A start could not tell which slices had changed.

**Fix.** It keeps a [stamp](../restart-stamps.md) of each sound copy, and reads those whose stamp differs.

**Tests.** `TestARestartReadsNoSlice`, `TestARestartForgetsNoDamage`, `TestAStartChecksOnlyTheCopiesThatCanHaveChanged`.
