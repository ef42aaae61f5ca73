# One chart request stopped all writes

State: fixed
Covers: pattern_stops_writes, lookup_overlap

**Found by** the model that tested crashes and limits.

**How it showed.** Eight slow patterns in 325 bytes kept all replicas of a group matching for 80 s after the request had ended, and writes got 503. One look-up with 2,000 overlapping selectors took nodes of 512 MiB to 747.

**Cause.** `State.Read` matched under the lock that applying the log needs, let go only every 1,024 devices, and knew nothing of its request. A listing kept each series once for every selector. `PlanDelete` never let go at all.

**Fix.** Patterns run with no lock held, on batches of candidates that the index has picked. Before each one, and after each 1,024 series, a scan checks its request, and every 2 ms it gives up its core. Repeats are removed whenever the list has doubled. A delete is planned outside the lock too, and is stale if a device gains a series meanwhile.

**Tests.** `TestAnEntryCanBeAppliedBeforeEachPattern`, `TestAScanEndsWithItsRequest`, `TestOverlappingSelectorsDoNotMultiplyAListing` and `TestADeleteIsStaleIfADeviceGainsASeriesWhileItIsPlanned`. Each fails under its mutant. Both scripts pass.

**Cost.** A closure for each read, and a look at the clock before each pattern.

**What went wrong.** After this fix such requests harmed nobody else, but ended as `unavailable`. many_patterns_get_unavailable has what followed.
