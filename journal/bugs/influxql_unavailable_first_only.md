# An InfluxQL request's 503 named only its first failing question

State: fixed
Covers: influxql_unavailable_first_only

Found by the history check, a model, as part (c) of unavailable_omits_ranges.

**Cause.** The handler returned at the first error, and its message had room for five ranges.

**Fix.** The reader notes what is unreachable and goes on as if it were empty, and the results are thrown away (`outage.go`). The 503 has all ranges in `unreachable`.

**Test.** `TestUnavailableNamesEveryStatementAndField`.

**Cost.** A failing request may take 2.5 s longer. Later questions get 0.5 s each, and after 2 s are named whole without being asked, so the list may name more than is missing.
