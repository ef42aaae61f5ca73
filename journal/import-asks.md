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
| **Ask only if the cluster has the column under another reading of the two rows, and not under this one** | Chosen. It costs one look-up, for joined headings alone. A token that only writes cannot make it |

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

A comment between rows had passed unless it had a word such as `turbine`. Now it passes only if it has nothing but words such as `restarted`.
A title such as `Turbine: T1` above the table still loads, since the file's name tells its series apart.

## Retention policies

By its source, `influx_inspect export` writes `CREATE DATABASE x WITH NAME p` from the names of folders, whatever the default is. So even a dump's only policy need not be the default. Import therefore asks.
Dropping `_rp` from every policy would mix raw points with their averages. Where the default is another, `autogen` needs a new name, since it means no label here.
A plain `CREATE DATABASE` with no default stated anywhere leaves `autogen` the default, and needs no flag.

## Durations

We first refused Parquet's durations by name. But their unit is stated, so they are stored in seconds. Intervals have months, and stay refused.
