# Import: a reader of our own for workbooks, and refusals in place of guesses
Status: current.

## Problem

0.3.0 stored wrong points with exit status 0 from six kinds of file: damaged workbooks, merged cells, formulas that were never calculated,
time slots read as offsets, a column for each hour, and our own exports. It left out lengths of time up to a day, and a Parquet file of
under 700 bytes took 1.7 GiB.

## Workbooks

All four faults had one cause. The library's row reader gives only text: a broken sheet looked like a short one, and a cell's formula and format were hidden.

| Option | Outcome |
|---|---|
| Keep the library, and check the XML in a pass before it | Not built. It would be a third decoding of the sheet, and that pass would already be most of a reader |
| **`archive/zip` and `encoding/xml`** | Chosen. Each part is read to its end, so its checksum counts, and a cell comes with its type, format and formula |

On a sheet of 500,000 values, three alternating dry runs on a busy machine took 7.8, 8.0 and 7.7 s of CPU before, and 5.0, 5.2 and 5.4 s after. Wall time did not
change (4.6 to 5.1 s, against 4.4 to 4.9 s), because the old reader decoded twice on two cores. A sheet lists its merged areas after its rows, so one that has any is decoded
again, and once more if a column of values is formatted as a clock. The library now only writes the tests' workbooks.

- **Merged cells.** Filling every cell of an area was the obvious rule, and is wrong twice. A day's total merged over 24 rows would become 24 readings, and
  reports that merge columns only for width would get each series twice. So areas fill downwards only, and a merged number must be a tag or the time.
  A name merged across a row of its own, above its block, needs no merge to do harm, so such a caption is refused in CSV too.
- **Formulas.** openpyxl leaves the result out. XlsxWriter writes 0, and asks for a calculation on opening. Refusing every formula in a workbook that asks so would also refuse
  the results that a program did supply, so only a missing result or a 0 is refused there. A result that is stale for another reason cannot be seen.
- **Lengths of time.** `[h]:mm` is always a number. `h:mm` is a clock if its column is part of the time, and otherwise a number too. The unit is days, as it already was above 24 hours.

## Rules for times

| File | Tried or considered | Chosen |
|---|---|---|
| `08:00-09:00` | Call it an offset if several rows share the ending. Night shifts and uneven slots defeat every such test | Without seconds or a `T` it is refused, and `--span-start` or `--time-format` decides |
| A column for each hour | Turn the grid into rows. That needs a guess whether `00:30` starts or ends its slot, and another for days of 23 and 25 hours | Refused when rows are whole days and half the headings are times |
| Alternating passes of the repeated hour | Take each reading's first row for the first pass. That is wrong when the first pass has a gap | `in-order` refuses a reading that the second pass has already reached |
| `0.5` beside a date | Noon, or ten to one? | Noon only with `--epoch excel`, or in a workbook |

Our first span rule looked only at `hh:mm-hh:mm`. Files that we wrote afterwards showed `8:00 AM-9:00 AM` still read as an offset, with `AM` as the zone's name.
Bare numbers as headings count as hours if there are 23 or more, or if they divide the day evenly, as 0, 6, 12 and 18 do. `08:00:00-09:00` stays a time with an offset, which is how pandas writes one.

## Parquet's memory

The library decodes a page whole, and differences compress 30 million rows into a few bytes. Arrow's reader decodes in batches, but changing libraries would reopen every
type that we have tested, so we did not try it. Page headers were already read before the data, so we add up each column's largest page, and refuse over 128 MiB plus 16 times the file's size.
A fixed limit would refuse large honest files that have one page a column. The 667-byte file now takes 28 MiB and 0.03 s to refuse. Written with row groups of 100,000, as advised, it is read in 183 MiB.

## Exports

Parquet and CSV exports share Arrow's loader. A label called `name` becomes the column `label_name`, which is also a label that real fleets have, so the export now records what it renamed.
A file from 0.3.0 with such a column is refused.

## Size

We meant to leave the importer no larger. It grew from 4,370 to about 5,020 lines. Reading workbooks and exports is about 500 of those; the refusals are the rest.
