# Import merged two devices whose tags differ by a blank

State: fixed

**Found by** a model that tested the clients and connectors.

**How it showed.** `host="h"` and `host="h "` in the CSV of Flux became one series, with exit 0. So they did without annotations, in the CSV of InfluxDB 1, and in a file for `influx write`.

**Cause.** Every cell is trimmed, as a table that people pad needs.

**Fix.** Two rows that are of one series only when trimmed stop the import. So does one tag with blanks, whose twin may be in another file, unless they are outside quotes and the file pads its headings, times or numbers too. `verbatim` in a mapping keeps or trims them. Keeping all blanks, the first fix, caused [padding_becomes_part_of_labels](padding_becomes_part_of_labels.md).

**Tests.** `TestTagsThatDifferInBlanksAreNotMerged` and `TestTagsOfTwoFilesThatDifferInBlanksAreNotMerged`, seen to fail.

**Cost.** Such a file needs a mapping, and so does one of InfluxDB that pads only its tags.
