# How a series' type is stated

**Problem.** `WHERE k / 2 = 4` holds in InfluxDB for `k=9i` and not for `k=9`, and both were stored as the same bytes. Text comes next, and should need no second change of any format.
The write path is the hottest code there is, so a type may cost a post next to nothing.

**Two kinds of type.** A field's text and its numbers are two series, so text is part of a series' *identity*. Integers mix with floats in one series, so being an integer is a *property*, which a later write can end.
Both are stated by a **mark** after the name: one byte that UTF-8 never holds, as labels already use `0xff`. `0xf9` is integer. `0xfa` is kept for text. The index takes the integer mark off and keeps the text mark on.

| Where | Integer: built | Text: designed, not built |
|---|---|---|
| Builder | The low bit of a `NameID` | The marked name is another name. Values are codes into a dictionary of the request |
| Write batch | Version 5: the mark, once for each name | The same version and table. The top bit of a block of values, so far zero, announces a block of text |
| Log | The part as it came, or version 6: a numbered column's spare bit. `Bulk` and `Adopt` list their integer series | Numbered columns need no bit, as the ID says it and the block describes itself. `Begin.Define` has the marked name |
| Index, checkpoint | A spare byte of the record, and a list of changes for as long as a snapshot needs them | The marked name, and no value. Selectors match the name without its mark |
| Head | Nothing | The batch's blocks, as for numbers |
| Slice | Nothing: the file is the same | A run of text, below |
| Backup | `Series.Type` in the image | The marked name. Files are copied as they are |
| Listing | The mark, on request | The mark |
| Arrow | `v` of integers, or the column `type` | `type` is `text`, with a column of strings |

## Text in blocks and runs

```
block   0x80 u8 | size uvarint | strings uvarint | text × strings | (string uvarint, points uvarint) × spans
run     leaf × n | dictionary page × m | (first time i64, offset u40) × n | offset u40 × (m + 1) | m u32 | checksum u32
leaf    column: times | spans u16 | column: their ends | column: their codes | checksum u32
page    strings u16 | column: their ends | their bytes, as one zstd frame if that is shorter | checksum u32
```

A block has its own strings, so heads, numbering and halving copy it without looking inside. Flag 4 of a slice's directory entry, in a file of version 3, says that a run is text. Its leaves have 4,096 points, and it has no pyramid, since text has only `count`, `first` and `last`.
Its dictionary is numbered in order of first use, in pages of 256 strings, so `last` reads one leaf and one page, and a flood of distinct strings grows files and never the index. A merge renumbers.

The obvious design was a run of numbers whose values are codes. It needs no new run, but misses the target of 0.1 byte a point. We built slices of 50 such series at 1 Hz, with today's writer:

| Bytes a point | An hour | A day |
|---|---|---|
| One string | 0.26 | 0.21 |
| A change in 100 points | 0.32 | 0.26 |
| One string, times off by up to 20 ms | 0.92 | 0.86 |

The pyramid and leaves of 256 points are that floor. By arithmetic, not yet by measurement, a leaf above takes about 45 bytes with its line in the table, and a span 2 to 3. That is 0.01 for one string and 0.04 with a change in 100 points.
Uneven times cost their 0.65 in any design that gives each run its own. A run of under 1,000 points pays more than 0.1 for its directory entry and dictionary, until it is merged.

## When a series is an integer

| Question | Chosen | What lost, and why |
|---|---|---|
| What ends it? | A float that is stored | Any float that is sent: importing an export again, which replays floats, would change answers |
| What brings it back? | New points in a series with none left | Never: an empty series is forgotten at some later time, so the type would depend on that moment |
| What does a snapshot see? | The type at its index, from a list of changes that `Tidy` empties | One index in each record: 8 bytes a series, and it cannot hold two changes |
| Whose type does `/` use? | The field's: all series of the sources, in the range's weeks | Each series' own: it needs a new operand at every holder, and InfluxDB also takes a float over an integer across measurements. The price is one listing for a condition that divides |
| Before the version rises? | The gateway strips the marks | |
| A delimited file of whole numbers? | Floats: only a file that states a type has one | `wind=7` would truncate until its first fraction came |

## What it costs a post

The least of 15 alternating runs of `BenchmarkRequest` and `BenchmarkPosts`, from text to parts, on one core of a busy machine:

| Design | Time against no types |
|---|---|
| Each point combines its type with the one before it in its column (7 runs) | 1.00 to 1.13 |
| Integers and floats are chained apart, and joined only if a device has both of one name | 0.99 to 1.05 |

The scanner stores one more byte for each field. A part of floats has the same bytes as before, and one of integers a byte more for each name, or none if it is numbered. Applying a column compares one byte that lies in a cache line it already reads,
and `BenchmarkHead` showed no difference beyond its noise. A record is as large as it was, and a checkpoint has one more byte for each series.

## Conditions on strings that were not stored

We meant to note each skipped string field in the index, so that only conditions on those would be refused. That cannot be right for what earlier releases skipped, for columns that an import left out, or once a series with no points is forgotten,
and it charges every post that has a string. So the rule is turned round: a name that is compared with text must be seen to be a tag, or be written as one. It needs no format, and stays right when text is stored, as `strings=skip` remains.
Its price is an error for a tag that no series of the measurement has, where InfluxDB takes it as empty. The check runs after the statement, because the rows of the usual `turbine = 'T7'` already prove the tag.
