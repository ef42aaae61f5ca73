# A series stays a float after a ranged delete of all its shelved points

State: fixed

**Found by** a model that read release 0.6.0, whose [reference](../../docs/reference/influxql.md#types) stated it. Another showed it on a real node.

**How it showed.** Ten days of floats were shelved, and deleted by their range. Each series then got `k=9i`. `SHOW FIELD KEYS` said float, and `WHERE k / 2 = 4` matched none of 600 points, also two minutes later. Where the range covered the slices whole, it matched all.

**Cause.** Applying the log reads no manifest, so `State.changesType` takes a shelved slice to have points wherever its bounds allow them. It does the same between the holes of a run. Replacements and expiry had the fault too.

**Fix.** Before a leader logs integers for a float series that has no sure point, it reads the manifests, and has holders count between the holes. If nothing is left, it logs an `Emptied`, or puts one in the `Replace`.
A write is stale if an erasure has put such a series in doubt since that look.

Looking when the points are erased lost: it misses expiry, and the deletes from before the upgrade.

**Tests.** `TestIntegersChangeATypeJustIfNoFloatIsLeft` and `TestARangeWithAllShelvedFloatsTakesTheirType`, under the mutants `emptied-*`.

**Cost.** The fix waits for cluster version 6. The first integer for such a series needs those files, and gets 503 without them, also if a run with both ends erased lies in an [offload store that is down](integer_needs_offload_store.md).
A leader looks at the type of each integer column, and no longer skips the fields of a part that has new series.
