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
| `reader` | Bytes to rows, and damage | 1,969 |
| `mapping` | The statement, its JSON, and times under it | 655 |
| `guess` | Flags, a sample and one survey to a mapping | 3,228 |
| `loader` | Every row against the mapping, then sending | 1,279 |
| `importer` | Joins them | 187 |

The loader does not import the guesser. Each table that the tests' `expect` imports is imported again under its printed mapping, so a decision that the mapping fails to
record fails a test. Exports and InfluxDB's CSV are now only mappings, with the roles `name`, `series` and `labels`. A sheet is decoded once, where it was up to three times.
The role `text` is where stored text will go.

- **The guesser needs more than a sample.** At 1 Hz, the date that proves the day first may be a million rows down, and a column's first number too. So it has the
  first rows whole, and one pass that keeps counts and each column's first 64 changes.
- **The mapping leaves out the file's name.** Otherwise one mapping would put the files of two turbines in one series.
- **No mark is not a point.** Our first mapping read `1,250` as 1250 in the next month's file, because the first month had only whole numbers. Such a number is now refused until the mark is stated.

## Size: a miss

We meant to save 2,500 lines, and the first total was 8,099. The mapping and the formats that name their series are about 650 new lines, and six packages
need more imports and comments than one. What went is the sampling of repeated times, most statistics on the parts of a time, and a second loader for exports.

We expected more of the rest to be guesswork. But over 3,000 lines read formats and send points, and in the guesser, noticing a doubt costs about as much as settling it.
Each further rule that we looked at stood either between a file and a wrong series, or between an ordinary file and a flag. We deleted the rule for the time of a gust, and put it back,
in 45 lines for 180, on finding that its loss had been [reported as a fault](bugs/glued_minutes_taken_for_minimum.md) before.

### A second try

A second reader, a model, first added 71 lines to [fix wrong series](bugs/named_files_merge_series.md), and then took out 69. So the total is 8,101, and the miss stands.
A search for repeated runs of four lines or more showed only imports in its first 100 rows.

| Step | Lines saved | Outcome |
|---|---|---|
| One walk over Parquet's pages in place of two, and only of the columns that are decoded | 54 | Kept |
| One test of whether a row fits its headings; a shrinking list of packed layouts | 15 | Kept |
| parquet-go's reader of rows in place of our blocks | 5 | A dry run of 10 million points took 2.06 s for 1.57. A loop of our own over rows took 1.93 for 1.76 |
| No reading ahead | 74 | CSV took 3.43 s for 2.53, and Parquet 2.03 for 1.60 |
| No short cut for short numbers | 25 | 2.79 s for 2.53 |
| None for whole counts and for RFC 3339 | 12 | A million rows of one value took 1.11 s for 0.98, and 1.34 for 1.03 |
| excelize in place of our reader of workbooks (`experiments/excelize`) | At most 332 | Its stream has no styles or formulas, so no dates. With them, 550,000 cells took 499 MiB, where all of import takes 64 |

The times are medians of three or five alternating dry runs on two cores of a crowded host.

We then turned each of the larger guesses into one refusal, and ran the tests. The lines are estimates from reading what would fall away.

| One refusal for | Lines | Failed checks | What would need a flag |
|---|---|---|---|
| Every time in several columns | 150 | 60 | `Date,Time` |
| Every column of a few whole numbers that alternate | 100 | 50 | An idle inverter, and one of the real sensor files |
| Every zone in a title | 90 | 12 | `Time zone: UTC+2`, or a weather service's `timezone` setting |
| Every row with a number above the headings | 45 | 13 | A site's `lat,lon` |
| Every time of an extreme | 45 | 28 | `Gust,Gust time` |
| Headings in two rows | 45 | 2 | Turbines merged over their sensors |

Together they would save about 6%, and each is a form that [the manual](../docs/reference/import.md#times) reads without a flag. A much smaller importer has to read fewer formats or guess less.

### What the lines are for

About 1,800 of them are blank, comments or imports.

| Part | Lines |
|---|---|
| Dates, counts of time, and numbers in one cell | 783 |
| Compression, encodings, delimited text, line protocol and Arrow | 737 |
| Workbooks | 503 |
| Parquet, and guards against its library | 338 and 391 |
| The mapping, and times under it | 655 |
| Guessing the time's columns and form | 1,007 |
| Guessing the delimiter and the headings | 513 |
| Guessing the zone | 481 |
| Noticing devices | 440 |
| Exports and InfluxDB's CSV | 219 |
| Decimal marks, and cells that are no numbers | 191 |
| The survey and the roles | 377 |
| Holding each row against the mapping | 706 |
| Sending and reporting | 573 |
| Joining the packages | 187 |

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

391 lines guard parquet-go against damaged lengths and wide differences. `experiments/arrowparquet` tried arrow-go 18.9.0 in their place, with pages limited to 32 MiB.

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
