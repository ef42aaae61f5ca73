# A tag that a subquery's row lacked was not as in InfluxDB

State: fixed

**Found by** the tester of the clients, after release 0.7.0, as a lead.

**How it showed.** `SELECT sum(v) FROM (SELECT v, site FROM m) WHERE site != 'a'` counted the rows with no `site`, which InfluxDB leaves out. Over a subquery grouped by `site`, such a row had null where InfluxDB has `''`.

**Cause.** A subquery's tags and its columns of tags both become labels, which cannot tell null from empty. The comparison with InfluxDB hid the second difference, as it turned each `''` into null.

**Fix.** The outer condition also requires a column of tags to be present, and the answer keeps `''` for a tag that is only grouped by.
Where the outer `GROUP BY` hands a tag down to a subquery's `*`, it is no column here, and the reference lists that.

**Tests.** `TestATagThatASubquerysRowLacksIsAsInInfluxDB`. The random comparisons no longer mend InfluxDB's answer.

**Cost.** None.
