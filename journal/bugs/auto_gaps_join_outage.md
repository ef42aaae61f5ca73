# The API's "auto" joined an outage among dropouts

State: fixed
Covers: auto_gaps_join_outage

**Found by** the model that tested the page, whose rule was a copy of the API's: see page_3_outages.md.

**How it showed.** A sensor of one reading a minute had silences of 5, 12 and 30 minutes among 20 readings. `"gaps": "auto"` listed none, and InfluxQL's samples had no null, though 30 missed readings are no chance at that pace.

**Cause.** The limit goes by the mean and spread of the shorter intervals, so each dropout raised it for the next.

**Fix.** A sensor that mostly keeps one period is also judged by how often it misses a reading (`chart/rhythm.go`), as on the page. The page must apply the rule itself to patched lines, so it keeps its copy, which a test holds to the API's results.

**Test.** `TestDropoutsDoNotHideAnOutage`, which failed before.

**Cost.** One more sort for a line that has gaps. A sensor that skips readings at random has a chance of up to 2% of a false outage in a chart.
