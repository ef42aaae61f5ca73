# The integral of a device grew when one of its tags changed back and forth

State: fixed

**How it showed.** A turbine at 800 kW whose tag `mode` changed every two hours got 36,787 kWh for a day. Its `time_weighted_mean` weighed both modes alike.

**Cause.** Each series' line crossed the hours in which the other had the points.

**Fix.** Series that [take turns](../series-that-take-turns.md) are refused.

**Tests.** `TestTheIntegralOfADeviceWhoseTagChangesIsInfluxDBs`, `TestAGroupWhoseSeriesTakeTurnsIsRightOrRefused` and `TestTheIntegralOfAFleetIsRightOrRefused`.
