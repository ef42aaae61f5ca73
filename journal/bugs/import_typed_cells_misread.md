# Import misread INT96 times, numbers with a unit, and counts from other years

State: fixed
Covers: import_typed_cells_misread

**Found by** the tester of clients and connectors, a model. The counts were its lead.

**How it showed.** `--timezone` was ignored for INT96 times. Cells in the format `0.0 dB` were taken for dates and left out. .NET ticks were stored in 1990, and NTP seconds in 2094. All exited with 0.

**Cause.** INT96 was spelled as UTC, though it names no zone. Any `d` in a format made a date. Any count that fell between 1990 and 2100 was a Unix time.

**Fix.** INT96 is a local reading, in UTC by default. A format that begins with a digit's placeholder is a number's. Counts that are all in those two ranges need `--epoch`.

**Test.** `TestOldParquetTimesAreInTheStatedZone`, `TestAUnitInANumberFormatMakesNoDate` and `TestCountsFromOtherYearsAreNoUnixTimes`.

**Cost.** Spark's INT96 times are in UTC, so its files must be imported without `--timezone`.
