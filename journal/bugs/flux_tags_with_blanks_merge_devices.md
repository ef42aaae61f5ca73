# Import merged two devices whose tags differ by a blank

State: partly fixed

**Found by** a model that tested the clients and connectors.

**How it showed.** `host="h"` and `host="h "` in the CSV of Flux became one series, with exit 0. So they did without annotations, in the CSV of InfluxDB 1, and in a file for `influx write`.

**Cause.** Every cell is trimmed, as a table that people pad needs.

**Fix.** Two rows that are of one series only when trimmed stop the import, until a mapping calls the column `verbatim`. Keeping all blanks, the first fix, caused [padding_becomes_part_of_labels](padding_becomes_part_of_labels.md).

**Tests.** `TestTagsThatDifferInBlanksAreNotMerged`, seen to fail.

**Cost.** Such a file needs a mapping.

**Still open.** Two such devices in separate files merge without one, as a lone blank looks like padding. `TestTagsOfTwoFilesThatDifferInBlanksAreNotMerged` is expected to fail.
