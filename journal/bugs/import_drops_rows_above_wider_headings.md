# Import dropped the data above a later row of headings

State: fixed
Covers: import_drops_rows_above_wider_headings, import_stops_ordinary_files

**Found by** the tester of clients and connectors, a model.

**How it showed.** A logger with Unix times gained a sensor, and wrote its new headings into the same file. Import stored only the rows below them, 300 of 1,740, and exited with 0.

**Cause.** The widest row that names a time was taken for the headings. Rows above them passed for titles unless they had a date in the column of the time. Rows between data were accounted for, but not those above it.

**Fix.** A row above the headings stops the import if it is shaped like the data, is one of two with times in one column, or stands under two of the same names (`above.go`).

**Test.** `TestDataAboveTheHeadingsStopsAnImport`. Its nine files all imported in part before.

**Cost.** A file whose preamble has a table of dates and numbers needs `--heading-line`.

**What failed.** The model that tested the fix found that it stopped sound preambles, such as `lat,lon` or a table of serial numbers, and missed rows with another delimiter. Numbers now count as times only if their own headings do not say otherwise, and rows are split by any delimiter.
