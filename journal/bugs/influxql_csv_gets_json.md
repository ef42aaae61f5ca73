# A request for CSV got JSON

State: fixed

**How it showed.** `/query` with `Accept: application/csv` answered 200 with JSON.

**Cause.** The header was not read.

**Fix.** It gives InfluxDB's CSV. A statement's error makes it a 400.

**Tests.** `TestCSVIsInfluxDBs`.
