# A value held on past Prometheus' stale marker

State: fixed

**Found by** a tester, a model.

**How it showed.** An alert fired twice for five minutes. `states` gave one span of two hours, up to the range's end.

**Cause.** Remote write skipped the marker that ends a series, like any other NaN.

**Fix.** Markers are stored, and end held values and lines: see [stale-markers](../stale-markers.md). Those that earlier releases skipped are gone.

**Tests.** `TestStaleMarkersEndValuesAndShowNowhere`, `TestStaleMarkersGoWhereTheirPointsGo` and `TestHeldValuesWithStaleMarkersEqualTheModel`.

**Cost.** One more series in the index for each field that has ended.
