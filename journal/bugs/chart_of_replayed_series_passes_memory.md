# A chart of a replayed series passes its budget

State: open

Covers: chart_of_replayed_series_passes_memory

**Found by** a tester of 0.7.0, a model.

**How it shows.** Among 900,000 series, one sensor sends 10 million points in small requests. Each chart of it then takes about 370 MiB. Six of them take a node of 2 GiB past its limit, and writes wait for seconds.

**Cause.** A head is sealed by the mean length of its group's series, so one series can have all its points. A read copies them under the state's lock, and no budget counts that.

**Fix.** None was tried. One long series should be reason enough for a seal.

**Test.** `TestOneBusySeriesIsSealedAmongManyQuietOnes` is expected to fail. It shows the missing seal at a small scale, and does not measure a chart.
