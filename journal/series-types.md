# How a series' type is stated

**Problem.** `WHERE k / 2 = 4` holds in InfluxDB for `k=9i` and not for `k=9`, and both were stored as the same bytes. Text comes next, and should need no second change of any format.
The write path is the hottest code there is, so a type may cost a post next to nothing.

**Two kinds of type.** A field's text and its numbers are two series, so text is part of a series' *identity*. Integers mix with floats in one series, so being an integer is a *property*, which a later write can end.
Both are stated by a **mark** after the name: one byte that UTF-8 never holds, as labels already use `0xff`. `0xf9` is integer. `0xfa` is kept for text. The index takes the integer mark off and keeps the text mark on.

| Where | Integer | Text |
|---|---|---|
| Builder | The low bit of a `NameID` | The marked name is another name, and its values are codes |
| Write batch | Version 5: the mark, once for each name | The marked name. Long strings follow the names |
| Log | The part as it came, or version 6: a numbered column's spare bit. `Bulk` and `Adopt` list their integer series | Rows and numbered columns as for numbers, with the long strings in `Write.Strings` |
| Index, checkpoint | A spare byte of the record, and a list of changes for as long as a snapshot needs them | The marked name, and no value. Selectors match the name without its mark |
| Head | Nothing | Codes. The group keeps their long strings, which count as bytes of the heads |
| Slice | Nothing: the file is the same | A run of text |
| Backup | `Series.Type` in the image | The marked name. Files are copied as they are |
| Listing | The mark, on request | The mark |
| Arrow | `v` of integers, or the column `type` | `type` is `text`, with a column of strings |

## What stands for a string

| Code | What it takes | Outcome |
|---|---|---|
| A number in each block's or run's own dictionary, which was the first design | Renumbering wherever two sources meet: the duplicate check, heads, rows, tombstones, merges, and every reply of a query | Not built. It is exact without a condition, but touches each hot loop that handles values |
| A number in a dictionary of the series | Nothing more in queries | Not built: a flood of distinct strings would grow the index |
| The string's bytes as points of companion series | No new format | Not built: up to 586 series for a field, each at the floor below |
| The string itself up to 7 bytes, and otherwise 63 bits of its SHA-256 | Long strings must go wherever their codes go for good: a seal, a merge, a transfer, a backup and a restore. A query fetches them last | Chosen. Package `head`, the folds and the stitching did not change |

We first took the hash for the string, and called a clash an assumption: once in 9 × 10^18 pairs. Then we made such twins in 12 minutes of a core, and they [counted as equal](bugs/strings_of_one_code.md).

| Telling twins apart | Outcome |
|---|---|
| A secret key for the hash | Not built. It stops a sender but not chance, and a restore into another cluster would have to write every slice again |
| A group refuses the second twin | Built, and lost: a restore that writes its points kept 3 of 33. Twins in two groups would still meet in a query |
| Every query numbers its strings afresh | Not built: each reader would unpack every block's strings, and a flood would pass any budget |
| Check the strings behind the codes that matter, and renumber only on meeting twins | Chosen |

So a code means something only within one `spell.Book`, which moves a twin to the next free code. A builder, a part, a query and a statement each have a book, and codes are translated where two meet.
Heads and slices store the plain hash, and know each point's string: a block by its place, and a group by a list of its twins' points.
The price with no twins is one more call to the holders for a late replay of a long string, and one more round for a comparison with one.

## What a run of text costs

The obvious design was a run of numbers whose values are codes. It needs no new run, but misses the target of 0.1 byte a point. We built slices of 50 such series at 1 Hz, with today's writer:

| Bytes a point | An hour | A day |
|---|---|---|
| One string | 0.26 | 0.21 |
| A change in 100 points | 0.32 | 0.26 |
| One string, times off by up to 20 ms | 0.92 | 0.86 |

The pyramid and leaves of 256 points are that floor. So a run of text has blocks of 4,096 points and no pyramid, and a `Reader` makes a leaf from its block when one is asked for. `TestARepeatedStringCostsUnderATenthOfAByte` measures whole files, with strings of up to 20 bytes:

| Bytes a point | An hour | A day |
|---|---|---|
| One string | 0.051 | 0.033 |
| A change in 100 points | 0.073 | 0.055 |

Uneven times cost their 0.65 in any design that gives each run its own. A run of under 1,500 points pays more than 0.1 for its directory entry and strings, until it is merged.
The first design had a dictionary for each run. Strings in each block cost little more, and a merge then never holds more than a block's of each input.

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

## How InfluxQL learns that a name is text

A listing before each statement would charge every dashboard of numbers. So a statement first runs with its bare names as numbers and tags. Only if it is refused, has a column with no value but zero, or has several sources, are its names listed, and it runs again if one is text.
A statement about text thus costs a round or two more. In `FROM a, b`, a comparison becomes one on the field for the measurements that have such text and no such tag, and stays one on the tag for the others.

## Left open

- The index does not know how long a run's strings are. So `first`, `last` and raw selections reserve the most that they may fetch, and are refused only once they have picked their points.
- A series with a twin is renumbered in memory at its home, hence a limit. Renumbering in the reader of blocks would lift it.
- A page of a transfer carries all the long strings of its series' heads, and a backup those of one series.
- Only a writer counts strings towards the size of a file. The planner of merges sees points, so a job on a flood of long strings takes longer than it expects. One node took 50,000 distinct strings of 4,000 bytes and exported them exactly, and its index did not grow. With no tight `--memory` it peaked at 1.1 GB, and no flood has been run with one.
- A subquery's column of text cannot be compared, and ties of `first`, `last` and `mode` go by code where InfluxDB goes by the alphabet. Text has not been compared with a real InfluxDB.
- `import` leaves out the words in a column that also has numbers, such as InfluxDB 2's `_value`.
- The page lists only numbers. The history check writes text and reads its states, but only the simulation deletes it.

## How it works in 0.7.0

### Memory and time for strings

No plan tells how many bytes of strings a range has. So a query first reserves a little **room**, at least 256 KiB, and divides it among the groups that it asks. A replica stops once its group has more than its share, and a holder unpacks no block that is larger than the room.
Those groups are asked again with eight times the room, up to the limit of 16 MiB, and then a few at a time. The query's permit holds three times the room, for the copies on the way, or on a small node three quarters of the memory for queries. Before the answer is written, it also holds the strings with all their repeats.

An export fetches about 2 MiB at a time, and waits for a permit before each fetch that may be large. For formulas it reserves room as a query does, and keeps only the codes.

A pattern can take seconds over one string. So matching pauses every few milliseconds, also inside a string, and ends there if its query has. Only a small pattern that starts with `^` runs through a string at once, which takes some tens of milliseconds at most. One that has used up the `timeout` is refused just before that ends.
