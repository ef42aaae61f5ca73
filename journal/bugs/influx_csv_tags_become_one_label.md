# InfluxDB's CSV lost its tags

State: fixed
Covers: influx_csv_tags_become_one_label

**Found by** a model that tried release 0.5.0 as a user.

**How it showed.** `site=north,turbine=T1` became the value of one label, `tags`. Tags that did not vary were dropped with exit 0.

**Cause.** Import knew the layout of InfluxDB's files, but not what their columns mean.

**Fix.** The guesser gives those columns their roles (`guess/known.go`), for both versions of InfluxDB. Files from a real InfluxDB 1, by its HTTP API and by its shell, gave the original labels.

**Test.** `TestInfluxCSVKeepsItsTags`.

**Cost.** Such files go to other series than before.
