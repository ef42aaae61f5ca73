# Import merged two devices whose tags differ by a blank

State: fixed

**Found by** a model that tested the clients and connectors.

**How it showed.** `host="h"` and `host="h "` in the CSV of Flux became one series, with exit 0. So they did without annotations, in the CSV of InfluxDB 1, and in a file for `influx write`.

**Cause.** Every cell is trimmed, as a table that people pad needs.

**Fix.** A name or a label keeps its blanks if the file declares it, or if the mapping calls it `verbatim`, as the draft does for the files of InfluxDB and for exports.

**Tests.** `TestTheBlanksAroundInfluxDBsTagsArePartOfThem`, seen to fail.

**Cost.** None.
