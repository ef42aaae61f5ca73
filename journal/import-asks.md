# Import asks, and decides nothing from prose
Status: current.

## Problem

Three releases had improved import's guesses, and each fix made a bug. Release 0.6.1 ranked rows of headings by which columns had numbers, so an outage renamed series, and the check against that refused five sound layouts.
It took a zone from any title that lacked a known warning word, so `UTC +5,5 hrs` and `ignoredst=1` moved points with exit 0. A file with three doubts took four runs.

## One command

A doubt carries a draft of its answer. Import checks the file again with that draft and no cluster, until no doubt is left, and prints the command.

| Option | Outcome |
|---|---|
| Let every check go on after a doubt | Not built. Later checks need earlier answers: rows of one time depend on the tag, and the repeated hour on the zone |
| Placeholders such as `--timezone ZONE` | Safe to paste, but no complete command, and the doubts behind it stay hidden |
| **Check again with each draft** | Chosen. The printed command has passed the check. It costs a reading for each doubt, only where the import has failed anyway |

The risk is a draft that is pasted unread. The message names the drafts apart, and says so where UTC is only a stand-in. The first version read a workbook's second pass as CSV, since the sheet had replaced the open file.

## Names

The rule looks at the rows above the data, the time's column and the table's width. A test writes 300 random tops, and wants the same names or the same question under any outage.

| Option | Outcome |
|---|---|
| Only a first line with distinct names needs no flag | Not built. Every file with a title or captions would ask |
| **The row that names the time, joined with a neighbour where that makes its names distinct** | Chosen. The ranking and the lists of states and spares are gone |

Of 685 random tops with captions, units and titles, 375 keep their names, 174 that 0.6.1 refused now load, and 50 are refused by both. 75 get other names, and 11 now ask.
`--heading-line` restores the names of all but 31 of those, and 0.6.1's mapping of all. A first version asked about 29, as it joined captions only where the time's heading was a known one.

No such rule can keep all of 0.6.1's names, since those differed between months. Three cases change:

- Captions over three or more columns each are now joined. 0.6.1 ignored a row that headed under half of the columns.
- Words get the name that numbers would. 0.6.1 gave them the bare heading. A column past the last caption's group keeps its bare heading for both.
- A repeated `Spare` over different units now joins the units on, like any other repeat.

A tester found those in ordinary files, such as two turbines with three readings each, whose nightly import split its history with exit 0.

| Option | Outcome |
|---|---|
| Only the changelog says so | A nightly job does not read it |
| Ask about every join | Sound files would be refused again, also in a new cluster |
| **Ask only if the cluster has the column under another reading of the two rows, and not under this one** | Chosen. It costs one look-up, for joined headings alone. A token that only writes cannot make it, and so is asked about each join |

Release 0.7.0 let a caption hold from its own cell on, which is wrong for centred ones, and dropped a third row.

| Option | Outcome |
|---|---|
| Find the period of the headings, and give each block the caption within it | Not built. It is one more guess, and fails where devices have other sensors |
| Ask unless the blocks have one width | Too weak. Centred captions and one more column at the end make equal widths |
| **One width, and after columns with no caption also the same headings, which those columns lack** | Chosen. Of 400 random tops, none gets another device's name, and all with even blocks that start at their captions load |
| Join three rows | Not built. Each more row has the same doubts, and a mapping can name the columns |

These questions have no draft, since a pasted `--heading-line 1,2` would store the wrong names. Headings that are distinct still take no captions, as files with a row of groups above them have always loaded so.

## Zones

A remark gives a zone only if a closed grammar matches all of it. Word lists remain, but only to make import ask, or to draft.

| Option | Outcome |
|---|---|
| Ask for a zone whenever there is a title | Safest, but a plain title must load |
| A remark is a cell | `UTC+5,5` in a comma's file would be `UTC+5` and a plain `5` |
| A remark is a line | `Unit: 12;Clock: UTC +05:30;Heights: 80m` would ask |
| **A line, cut before each `name:`** | Chosen |

A title that mentions times is plain only if all its words are on a list, so `Athens time` asks with no list of places. Looking for `dst` inside words was wrong: it is in `Windstärke` and `Südstation`.
So `ignoredstflag=1` is caught by its shape, as a switch beside a zone with summer time. What remains is a remark on the zone with no sign that we know, which passes for a plain title.

Lists of signs kept missing headings, such as `timelocal` and `datetime_ept`. So the time's own heading now has the opposite list, of the words that say nothing of a clock, and a gap in it costs only a question.
Titles cannot have such a list, since they hold names of places. There we list each language's word for a time, which a remark on a zone nearly always has: `Suomen aikaa` asks with no word for Finland.
Words with a common second meaning are left out, such as `tiempo` for the weather and `ore`. A setting with a number, such as `Czas pomiaru: 10 min`, stays plain.

A comment between rows had passed unless it had a word such as `turbine`. Now it passes only if it has nothing but words such as `restarted`.
A title such as `Turbine: T1` above the table still loads, since the file's name tells its series apart.

## Retention policies

By its source, `influx_inspect export` writes `CREATE DATABASE x WITH NAME p` from the names of folders, whatever the default is. So even a dump's only policy need not be the default. Import therefore asks.
Dropping `_rp` from every policy would mix raw points with their averages. Where the default is another, `autogen` needs a new name, since it means no label here.
A plain `CREATE DATABASE` with no default stated anywhere leaves `autogen` the default, and needs no flag.

## Durations

We first refused Parquet's durations by name. But their unit is stated, so they are stored in seconds. Intervals have months, and stay refused.

## How it works in 0.7.0

### Names, zones and doubts

Names come from the rows of headings and the flags, and never from what the columns contain.

1. The headings are the row that names the time. If no row does, they are the row with a distinct name for every column. If several rows fit, import asks for `--heading-line`.
2. If those headings repeat or have gaps, and joining them with the row below or above makes them distinct, the two are joined: `T1 power`, `T2 power`.
   A caption reaches up to the next, as a merged cell does. The last covers as many columns as the widest before it, and further headings that repeat.
3. A name that still repeats is numbered, as in `power (column 4)`. A column with no heading is `column_3`, and a flag can name any column in that way.

`--heading-line N` takes that row alone, `--heading-line N,M` joins two, and `--no-headings` takes none. Titles, settings, units, comments and footers need no flag.
Import also asks for that flag before it starts a series for a joined column that the cluster has under another reading of the two rows, such as `power` for `T1 power`. That takes a token that may read.

A file states its zone only by a remark that has nothing else, in a title or in the time's heading. A remark is a line, or one `name: value` of a line that has several.

| Where | Examples |
|---|---|
| The time's heading | `Time (UTC+1)`, `created_utc`, `Zeit [Europe/Berlin]`, `Date Time, GMT-06:00` |
| A title | `Time zone: Europe/Berlin`, `All times are UTC-6`, `UTC offset: -05:00`, `Clock: UTC +5,5 hrs`, `Time zone: UTC+1 (no DST)` |

Anything else that may speak of a zone makes import ask for `--timezone`:

- An abbreviation such as `CST`, `Local time`, a remark on summer time, or other words about the times or the clock.
- Any further word beside a zone, or unknown words in the brackets of the time's heading.
- Another zone anywhere, also in a footer, in the time of an export, or in a column.
- A remark on a season beside a zone, or any setting that is on or off beside a zone that has summer time.

A title that has none of those is plain, and changes nothing.

| The file has | Pass |
|---|---|
| Only dates like `01/02/2024` | `--day-first` or `--month-first` |
| Times in another form | `--time-format`, or `--epoch` for numbers |
| Several columns of times that differ, unless they are those of extremes, such as `Gust time` | `--time-column`, and `--skip-column` for the values of the others |
| A column like `min` that may be a part of the time | `--value-column`, or a `--time-column` for each part |
| A start and an end in one cell | `--span-start` |
| Times of day like `13.50` | `--decimal-hours` or `--time-format` |
| The hour that summer time repeats, or skips | `--repeated-hour`, or a `--timezone` that is an offset |
| A column for each hour of the day | `--heading-line` stores each as a daily series |
| Only numbers like `1,234` or `1.234`, and no readings that prove the decimal mark | `--decimal` |
| Rows with too few or too many cells | `--ragged-rows`, if only empty cells at their ends differ |
| A column of cells like `5 kW`, or of integers too long for float64 | `--skip-column` or `--tag-column` |
| A series of only `none`, `nil` or the like | `--marks text` or `--marks empty` |
| A backslash before a quote, in a row that is no valid CSV | `--escape backslash` or `--escape none` |
| Text that is neither UTF-8 nor marked as UTF-16 | `--encoding` |
| A delimiter other than a comma, tab, semicolon or bar | `--delimiter` |

A second table, data above the headings, an unclosed quote and a truncated compressed file must be corrected.

Import stops at any sign that it would mix several devices in one series. `--skip-tag-check` says that there is only one.

| The sign | Pass |
|---|---|
| A column of varying text that is no plain remark, or numbers under a heading like `Turbine` | `--tag-column`, or `--value-column` if they are readings |
| A column that tells apart rows of one time, or whose values come in rounds or blocks | The same |
| A tag that is empty in some rows | `--empty-tag above` or `--empty-tag none` |
| A caption or comment between rows of data, unless it repeats the top or says only something like `# restarted` | Split the file |
| A folder with `=` in its name, such as `turbine=T1`, unless it is a `year`, `quarter`, `month`, `week`, `day`, `date`, `dt` or `hour` | `--label` |
| The same name as another file of the command | `--measurement` |

A title above the table never gives a label.
