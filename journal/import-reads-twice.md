# Import reads a file twice
Status: current.

## Problem

A timestamp holds one value for good. If import reads `09/01/2016` as September, or pours 21 turbines into one series, running it
again with the right flag does not repair anything. And the evidence can be anywhere: the first day above 12, the first `0,5` among
`1,234`s, the first number in an empty column, the second turbine.

## Options

1. **Decide from the first rows**, then stream. Found out too late, by construction. Not built.
2. **Hold the file in memory.** Not streaming. Not built.
3. **Read it twice.** The first reading only gathers evidence; nothing is sent until every question is settled.

We chose 3. In the first profile, on 2 million rows of 10 values, the first reading took 2.4 s of CPU and the second 4.6 s, so safety
costs about a third. A pipe is copied to a temporary file. `--timezone` adds a reading, because finding the repeated hour needs
the day order first. It also gave `--dry-run` for nothing, and lets a backup's checksum be verified before a point is restored.

Only the delimiter, the headings and the time column come from the top of the file, and the summary prints the last two.

## Finding several devices in bounded memory

Equal times in neighbouring rows miss a file that lists one turbine after another, and a set of all times grows with the file. We keep
the times whose hash is below a limit, and halve the limit when the set is full. A time is then always in the sample or never,
so repeats are seen however far apart they lie. If over a third repeat, and a column of few distinct whole numbers or words separates
them, import stops and names it. The NAB file's 12 repeats in 22,695 rows stay conflicts. Turbines that share no time leave no such
trace, so headings like `Turbine` and `StationId` stop it as well. For other headings, see [import-layouts.md](import-layouts.md).

## Speed

Checking and parsing 20 million values, no cluster, two alternating runs each on a busy 32-core machine:

| Version | CSV | Parquet |
|---|---|---|
| One goroutine | 5.8, 6.2 s | 4.9, 4.3 s |
| Rows decoded ahead on a second; short decimals by one exact division; columns sized from the last batch | 3.2, 3.4 s | 2.7, 2.7 s |

The profile was flat: `encoding/csv` 26%, times 14%, `ParseFloat` 12%. Splitting the file among cores would be the next step, but quoted
line breaks and the in-order rule for the repeated hour both depend on what came before. Parquet goes through the same table code, with
everything but floats spelled as text. That costs about 20% in formatting and parsing times, and gives one set of rules.

## What failed

We rewrote the first 400 lines of the six sensor files in 303 ways, as spreadsheets and people save them, and compared the points sent.

- The worst result was a wrong guess of ours: that a column of text is harmless to skip. `10652.76 V` and `(2.07)` were text, so a whole
  sensor, or its negative half, was left out with exit status 0. Such cells are now a kind of their own, which stops the import or is refused by line.
- Full-width digits were skipped the same way, and bare carriage returns were refused. Both are now read.
- With its time column emptied, a met mast's `T2m` passed for a time heading. Only the rule that numeric times must fall between 1990 and 2100
  kept temperatures from becoming timestamps.

Reading the code found one more: any row between the headings and the first good time was taken for units, so a first row with the
time `NaT` vanished. A unit row may now hold no number but `1`.

Of 300 single-byte corruptions of a small Parquet file, none crashed, but one ran past 10 s and the peak was 3.8 GB. The library allocates
whatever a Thrift length or a page header says, so `checkParquetSizes` now reads those first, with bounds. A test writes a huge length at
every byte of a file: before, one of the first took 369 MiB; now none takes 128.
