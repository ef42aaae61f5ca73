# Import: which columns say when, and which series
Status: current. [import-refuses](import-refuses.md) refuses some layouts that it guessed, and [import-mapping](import-mapping.md) moves the guessing out of the loader.

## Problem

25 of 43 real public files failed in 0.2.0, many with exit status 0 and wrong points. Most had one cause: import took the first
column that looked like a time, and treated every other column of text as harmless. A historian's `TagName`, a clock written `14.30.00`
and a zone in a heading were all left out with a note. Parquet had a rule of its own, and so faults of its own.

## The design

The old search found the time first and the headings from it, so neither could use the other. There are now three steps.

1. **Where the data starts** needs no headings: the first row with a time and a number beside it. The delimiter is judged on the *last*
   64 rows of the top, because settings come before data, and can outnumber it.
2. **The headings** are the best row above that, by one ranking: not all units, names the time, distinct names, most cells.
3. **The time** is chosen from headings and a sample, by the same code for CSV, Excel and Parquet. Rival columns must agree with the one
   that says the most. Parts are joined into one text, which the existing parser reads, so a date in five columns has no rules of its own.

We hoped that this would shrink the importer. It grew from 2,970 to 4,300 lines: about 400 for Excel and Parquet's decoding, and most
of the rest for the questions that 0.2.0 never asked.

## Does a column of text name the series?

| Rule | Outcome |
|---|---|
| A longer list of headings | Misses every other language. Kept as the first test only |
| Watch the clock | Built first. A remark changes now and then while the times keep their step; a name changes with nearly every row, or where the step breaks. It merged names that never recur, that hand over on one unbroken grid, or that stand only at the top of their block |
| **Any text that varies, unless it is plainly a remark** | Chosen. We had feared that it would refuse every weather file, but those columns are cleared by their headings (`Quality`, `Flag`, `Direction`) or by their words (`on`, `off`, `good`) |

No pattern of rows tells the two apart, so the lists now only clear a column, and what they miss costs a flag and no wrong point. The rule is judged within
each device, so a `friendly_name` that follows the stated tag passes. Whole numbers are names under a heading like `probe_id`; under `id` only if one recurs. The rule first refused one of the six real files, a turbine's, whose
status codes (`=`, `P`, `b`) stand under headings like `wtc_BrakStat_endvalue`; the test that says so skips without the files, and had been run without them. Clearing `stat` would also clear
`Thermostat`, and clearing single characters would clear phases `A`, `B` and `C`. So a heading that ends in `value` now says that the cells are readings, except one like `label_value`.
The six files need no new flag. Still unseen are names that are numbers, under an unknown heading and with no shared time. They are stored as a series, which the summary counts.

## Wrong guesses

We then wrote 35 small files in the layouts of common loggers and weather services, apart from the ones that we had designed for.

- "Two different times always stop the import" refused every Campbell table that records the time of a maximum. A first column
  headed `TIMESTAMP` now wins. `TIMESTAMP_START` beside `TIMESTAMP_END` still stops.
- A local time beside a Unix time was stored as UTC, although the file proves its offset. The count now wins when the two differ by a zone.
- `09.05.00` is also a date, and `0.25` beside a date is also a clock. Neither can be settled by the cell alone.
- `1430` under an unusual heading was stored as a value, with its row at midnight. A leading zero or a heading like "time" now stops that.

## DuckDB's 33-bit deltas

The Parquet library unpacks 33-bit deltas as 32 bits, with no error. The newest release has the same loop, and a standard encoding cannot be
replaced. We considered refusing such pages, and moving to another reader. But the encoding is the same for both widths, so we append a second
footer, in memory, that calls the column 64 bits wide, and keep the low half. All 300,000 values of a DuckDB file then matched.

## Speed

Wall time into three nodes on a busy 32-core machine. Checking alone took as long for large tables, so the cluster is not their limit.

| File | Points | Time | Million points/s |
|---|---|---|---|
| CSV or Parquet, 100 rows | 1,000 | 0.03 s | |
| CSV, 500 columns | 1 million | 0.3 s | 3 |
| CSV, 182 MB | 20 million | 2.2 s | 9 |
| CSV, one value a row, with `--timezone` | 2 million | 1.5 s | 1.3 |
| Parquet, 99 MB | 20 million | 2.0 s | 10 |
| Line protocol, 101 MB | 4 million | 1.0 s | 4 |
| Excel, 3.8 MB | 500,000 | 3.5 s | 0.14 |

The new checks cost nothing that we could measure: 3.53 s of user CPU on the large CSV, against 3.56 s (one run each). Reading Parquet by
columns took it from 3.1 s to 2.6 s.

Workbooks have since got [a reader of their own](import-refuses.md). Excel was the worst by far, and nearly all of it is the library's XML decoding. Its row reader gives either the stored value or the shown one,
rounded to 15 digits, and only the shown one tells a date from a number. So the sheet is decoded twice. Doing both at once took a check
from 2.93, 3.00 and 3.04 s to 1.96, 1.99 and 1.97 s, at the same CPU time. The sheet is then kept as CSV, so later readings cost little.
Taking formats from the first rows alone would halve the CPU too, but would make a footer's count a date; we did not build it. It remains
35 times slower than CSV, and going further means our own XML scanner.
