# A series stays a float after a ranged delete of all its shelved points

State: open

**Found by** a model that read release 0.6.0, whose [reference](../../docs/reference/influxql.md#types) states it. Another showed it on a real node.

**How it showed.** Ten days of floats were shelved, and deleted by their range. Each series then got `k=9i`. `SHOW FIELD KEYS` said float, and `WHERE k / 2 = 4` matched none of 600 points, also two minutes later. Where the range covered the slices whole, it matched all.

**Cause.** Applying the log reads no manifest, so `State.changesType` takes a shelved slice to have points wherever its bounds allow them.

**Fix.** None has been tried. The leader would have to read the manifests and log that the series is empty, which needs a new entry. Widening the delete would erase late points that are written beside it.

**Tests.** `TestARangeWithAllShelvedFloatsTakesTheirType` is expected to fail.
