# A parser that expects a line's keys
Status: current. It follows [write-path](write-path.md), and goes with [coded-rows](coded-rows.md).

## The problem

A post of one line with 60 fields took 97 ns a point to parse and 68 to split, of 1,248 in all. The vector scanner never ran on such posts: it needs 32 bytes before the first field, and a line's labels are often fewer.
Each field then paid for a search for its `=`, a hash, a general number, and in the split for linked lists that found what the last line had shown already.

## Options

| Option | Result |
|---|---|
| A table of whole lists of keys, with one chosen by a line's first key | Not built. A device whose fields have different rates has many lists, and a miss wastes the part of the line before it |
| **Each known key remembers the one that followed it** | Chosen. A miss costs one ordinary look-up, and the next field is expected again |
| A quick path that takes a whole line or nothing | Not built. One string or boolean would have the line read twice |
| **The quick path takes only fields that end in a comma** | Chosen. The last field, the time and every mistake stay with the general code, so no error is decided twice |
| Values straight to integers, kept so in the builder | Not built. It would save a division and the search for a decimal's digits, about 10 ns by the profile. But refusals, joining and devices of several lines would each need a second form of the builder |

Numbers of up to seven characters are read from one word, and any others as before. Lines of under 64 bytes of fields still go to the scanner.

The split keeps the order of columns that it found for one line, and uses it for each later device with the same names. At cluster version 7 a part then lists those names once.

## What each gains

Nanoseconds a point, the best of 600 passes over 500 posts, on one core of a busy host. The figures of one build differ by a tenth.

| | `lines`, before | After | `scada`, before | After |
|---|---|---|---|---|
| Parsing | 44 | 30 | 45 | 39 to 44 |
| Splitting | 30 | 18 | 35 | 36 to 41 |

`scada` has lines of all lengths, and pays for sorting a device's columns by name, which coded rows need.
Listing the fields once saved no CPU time that we could measure. It saves a tag of one or two bytes for each field, of 5.7 in a part of ten lines.

A stand-alone prototype took 35 ns from text to three heads. It had one fixed list of keys, one scale, no refusals and no parts. With the leader's check, ours takes about 90.

## Leads

- A part of three lines is mostly its table of names. The parts of one call could share that.
- The builder writes 28 bytes for each field of a line, into memory that is cold by the next tick.
