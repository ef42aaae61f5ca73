# Subqueries lost rows, devices and windows

State: fixed
Covers: integral_of_subquery, subquery_null_rows_dropped, subquery_tags_only_empty, subquery_tz_drops_first_window, top_by_tag_of_subquery

Found by the testers of InfluxQL and of clients and connectors, which are models.

**How it showed.** With status 200: 24,004 kWh of 72,000; an empty list of stopped turbines; missing rows whose chosen column was null; a day's energy gone under `tz()`; the fleet's sum as its best turbine.

**Cause.** A subquery's table became series by keeping its values only. Rows of one time went to lanes by their order, and not by device. A zone's windows began at the range's start. Only `GROUP BY` handed tags down.

**Fix.** A raw row keeps its device (`lanes.go`), and `integral` of other rows that share a time is an error. For a raw outer statement every row has a mark, so it exists whichever columns are chosen.
A zone's windows begin at the subquery's first row, and `fill()` adds none before the range. `top` and `bottom` hand their tags down. Counts stay integers in the outer statement.

**Tests.** `TestFiguresOfAFleet`, and `TestSubqueriesAndChainsAgreeWithInfluxd`, in which 373 of 1,000 random statements differed before the fixes of this round.

**Cost.** A raw statement over a subquery folds one more column, and one with `tz()` makes one more pass over its rows.

**What random statements also showed.** In several cases InfluxDB 1.6 is itself wrong: it gives no rows for a total over windows that begin before the range, and loses rows of `top` under `LIMIT`. Those are in the manual's table, and not copied.
