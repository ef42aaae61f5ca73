# A string that was not stored passes for another measurement's tag

State: assumption

**Found by** a model that read release 0.6.0. Another showed it on a real node, beside InfluxDB 1.6.

**How it showed.** `q` was a tag of `a`. In `b` it was a string, which only InfluxDB was given. `SELECT v FROM a, b WHERE q = 'bad'` gave only the row of `a`, with no error. InfluxDB gave only that of `b`. With `!=` the statement is refused.

**Cause.** A write with `strings=skip` leaves no trace of its strings.

**What is assumed.** If one source has the tag, a source with no such tag and no such text never had either. Its points are those of a measurement without that tag, beside which `FROM /.*/ WHERE site = 'a'` must be answered. The [reference](../../docs/reference/influxql.md#types) says that it gives no rows.
