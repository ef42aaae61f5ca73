# One request of many new series gets `no_room` from a half empty index

State: open
Covers: new_series_refused_with_room

**Found by** the model that tested the third session's nested tables.

**How it showed.** An empty node of 256 MiB got 1,800 devices with 45 fields in one request. It refused 5,296 of the 81,000 points with 400, with its index 0.49 full. A repeat stored them. Release 0.4.0 does the same.

**Cause.** `Lookups.maxSeriesCost` charges each new series a new device and a new name, about twice what a field of a wide device takes.

**Fix.** None was tried, as it was found in the session's last minutes. Left to try: charge a device and a name once for each part, in the pass of `NewSeries`.

**Tests.** `TestOneRequestOfManyNewSeriesFitsAsSeveralDo` is expected to fail.

**Cost.** None.
