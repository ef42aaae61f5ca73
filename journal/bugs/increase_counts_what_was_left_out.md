# An increase under a condition counted the time that was left out

State: fixed

**Found by** a tester of release 0.7.0, on a real node.

**How it showed.** A turbine was curtailed for an hour a day. The `increase` of its meter where `mode = 'CURTAILED'` was 809,350 kWh, for 9,000.

**Cause.** The fold dropped the readings that failed, and joined the rest.

**Fix.** From cluster version 8 on, a rise counts only if a condition on another series held from the earlier reading up to the later (`fold/rises.go`). A window may so have an increase and no point.
A condition on the counter alone still picks valid readings, which is the way to leave out a dip to 0. The reference had said that a dip adds nothing, and now warns of it.

**Tests.** `TestTotalsOfStoredSeriesCountOnlyUnderTheirCondition` and `TestADerivedValueGoesByTheValuesThatHold`.
