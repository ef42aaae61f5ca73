# Retention ended a value that still held

State: fixed

**Found by** a model that used release 0.6.1 as a wind farm's analyst would.

**How it showed.** A turbine sent `running=1` and `rated=3000` once, 100 days ago, and `power` ever since. After `admin retention --keep 90d`, yesterday's availability and capacity factor left that turbine out, with no error.

**Cause.** Every read began at the series' cut-off, so nothing was carried into the range.

**Fix.** Each series [spares](../spared-values.md) its last expired value. Values that had expired before cluster version 7 are gone, and must be sent again.

**Tests.** `TestRetentionChangesNoHeldValueInTheKeptTime`, and `TestAHeldValueOutlastsItsPoint` on real nodes.
