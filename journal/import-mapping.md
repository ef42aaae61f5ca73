# Import acts on a stated mapping, which guessing only drafts
Status: current.

## Problem

The importer was one package of 7,775 lines, in which guesses and checks shared their state. A user could not see what had been decided, or overrule
one decision without a flag made for it. Testers found both kinds of fault in 0.5.0: an export that pandas had saved again lost its names with exit 0,
and an inverter's ordinary week was refused.

## Design

| Package | Job | Lines |
|---|---|---|
| `parse` | The text of one cell | 783 |
| `reader` | Bytes to rows, and damage | 1,999 |
| `mapping` | The statement, its JSON, and times under it | 655 |
| `guess` | Flags, a sample and one survey to a mapping | 3,224 |
| `loader` | Every row against the mapping, then sending | 1,274 |
| `importer` | Joins them | 164 |

The loader does not import the guesser. Each table that the tests' `expect` imports is imported again under its printed mapping, so a decision that the mapping fails to
record fails a test. Exports and InfluxDB's CSV are now only mappings, with the roles `name`, `series` and `labels`. A sheet is decoded once, where it was up to three times.
The role `text` is where stored text will go.

- **The guesser needs more than a sample.** At 1 Hz, the date that proves the day first may be a million rows down, and a column's first number too. So it has the
  first rows whole, and one pass that keeps counts and each column's first 64 changes.
- **The mapping leaves out the file's name.** Otherwise one mapping would put the files of two turbines in one series.
- **No mark is not a point.** Our first mapping read `1,250` as 1250 in the next month's file, because the first month had only whole numbers. Such a number is now refused until the mark is stated.

## Size: a miss

We meant to save 2,500 lines, and the total is 8,099. The mapping and the formats that name their series are about 650 new lines, and six packages
need more imports and comments than one. What went is the sampling of repeated times, most statistics on the parts of a time, and a second loader for exports.

We expected more of the rest to be guesswork. But over 3,000 lines read formats and send points, and in the guesser, noticing a doubt costs about as much as settling it.
Each further rule that we looked at stood either between a file and a wrong series, or between an ordinary file and a flag. We deleted the rule for the time of a gust, and put it back,
in 45 lines for 180, on finding that its loss had been [reported as a fault](bugs/glued_minutes_taken_for_minimum.md) before.

## Devices

We made 500 files from one turbine's real readings. Half are of one device, with rounded values, counters, states, gaps, or rows in any order. Half are of 2 to 8 devices, numbered under a neutral heading.

| Rule | Single devices refused, of 250 | Devices merged, of 250 |
|---|---|---|
| 0.5.0 | 32 | 44 |
| Only words and whole numbers take turns | 22 | 44 |
| Also sort by time, accept rounds in any order, and tell a gap from a name's own beat | 3 | 2 |
| 0.5.0, on 500 files from another seed | 20 | 37 |
| The last rule, on those | 3 | 0 |

The test of levels, by which another column is much smoother within each name, is statistics and stayed. It alone shows numbered devices on one even clock.

## Parquet: arrow-go lost

425 lines guard parquet-go against damaged lengths and wide differences. `experiments/arrowparquet` tried arrow-go 18.9.0 in their place, with pages limited to 32 MiB.

| File | arrow-go | parquet-go with the guards |
|---|---|---|
| One changed value, with page checksums | The wrong value, and no error: it never reads the checksums | Refused |
| DuckDB's differences of 32-bit integers | Refused | Read |
| 3,264 files with one long length | 8 took over 128 MiB, at most 512 | The tests hold such files to 128 MiB |

It would still need our own walk over the pages, and export would keep the other library.

## Speed

Seconds into a fresh node that shares two cores with the command, on a crowded host. Each is the median of five alternating runs.

| File | 0.5.0 | Now |
|---|---|---|
| CSV, 1 million rows of 10 values | 3.04 | 2.51 |
| CSV, 100 turbines, 6 million points | 2.76 | 2.48 |
| Parquet, 10 million points | 2.37 | 2.22 |
| A CSV export, 2 million points | 1.74 | 1.78 |
| Gzipped CSV of one column, 907,291 points | 1.29 | 1.49 |

The last is now read three times, where a table of one column was read twice. Parquet was at first 35% slower in a dry run, mostly from holding values against their stated range in all three readings.
