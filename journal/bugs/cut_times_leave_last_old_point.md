# `--replace` leaves a last old point after DuckDB

State: fixed

**Found by** a model, in release 0.6.1.

**How it showed.** Each series kept its last old point beside the corrected one.

**Cause.** DuckDB cuts times to microseconds, so the old point lay just past the file's span.

**Fix.** Import counts the stored points in the rest of that microsecond, and stops if there are any. `--cut-times` widens each series' range, in a request of its own, so a query still sees no mix.

**Tests.** `TestAReplacementWithCutTimesLeavesNoOldPoint`.
