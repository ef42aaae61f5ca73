# Rows coded against a reference
Status: current. It follows [rows-of-devices](rows-of-devices.md), whose plain rows remain for live devices whose fields have times of their own.

## The problem

A plain row has a directory of two bytes for each field, and each value whole. So a point took 4.9 to 8.1 bytes in each of three logs and heads, although it differs little from the one before.

## What a row is coded against

| Option | Why |
|---|---|
| The device's last row | A prototype gave 1.2 bytes a point for `wide` and 3.9 for `mixed`. Not built: a backfill has many writes of one device under way, and all but one would be stale. A chart would walk the chain, and each replica would decode each row to know the last values |
| A row that stands alone, named by those after it | A field that it lacks, or 50.1 followed by 50.13, needs a list of exceptions |
| **A reference, named by its log index** | Chosen. It has a kind for every place. A value that does not fit brings a new reference, so the worst case is a row that stands alone. Replicas still copy a row without reading it |

An entry is stale if its reference is gone or a delete has touched its rows. That is the only new rule, and the leader's next try brings a new reference. So posts that are under way at a seal may go through the log twice.

A reference is renewed by chance, once in 24 rows. With a count, every write under way would see the same one, and all would renew.
It carries kinds over from the last one, but no values, since those may have been deleted.

Ordinals go by the order of a part's columns, and a row by places. A permutation would cost half a byte a point, so the gateway sorts a device's columns by name.

## The layout

`BenchmarkFleets` has `mixed` / `scada` / `lines`. Times are single runs on a busy host, over those of plain rows in the same minute.

| Layout | Bytes in the log | Reading one series of each device | All series of three |
|---|---|---|---|
| Plain | 8.1 / 4.8 / 4.8 | 1 | 1 |
| Lists of counts, times and values, each with its own sizes (`experiments/lost/rows-as-streams.patch`) | 6.0 / 2.6 / 1.4 | 3.1 / 2.6 / 1.5 | 2.7 / 2.6 / 1.7 |
| One directory, and a unit for each place | 4.6 / 2.6 / 1.4 | 1.9 / 2.0 / 1.2 | 1.8 / 2.1 / 1.3 |
| A sum for each word of the directory, and a loop for lines | 4.7 / 2.7 / 1.4 | 1.6 / 1.6 / 0.9 | 1.4 / 1.5 / 0.9 |
| **One pass, which loads where the middle row has the place** | About the same | 1.3 / 1.2 / 0.7 | 1.0 / 1.05 / 0.6 |

The first layout had one unit for a row, so two sensors in microseconds widened all times. It also expected each sensor at the same offset in each post, which clocks that drift never are.

The leader's check took 41 ns a point for `lines`, as before, but 72 for `scada` against 34.

## Which rows are coded

With all rows coded, dashboards of 200 unrelated series over the last five minutes took 1.09 times the CPU for `mixed` and 1.06 for `scada`. Over the last hour they took 1.09 and 1.00. We had allowed 1.05. Those are single runs of four clusters on three cores, which we later saw differ by a tenth with no cause. The head's share of such a dashboard, a fifth to a third, and the table above give about the same.

Writes were measured by `experiments/waysin` on three nodes with TLS, with a last seal, on a quiet host. These are medians of three runs in turn, with [the parser](expected-keys.md) too, and nothing else changed.

| All rows coded | CPU ns a point, before | After | MB written, before | After |
|---|---|---|---|---|
| `lines`, 20,000 posts a second | 1,671 | 1,477 | 1,815 | 1,060 |
| `lines`, collectors | 1,140 | 1,023 | 831 | 492 |
| `lines`, backfill | 956 | 760 | 1,360 | 800 |
| `mixed`, 9,000 posts a second | 2,065 | 2,074 | 1,274 | 1,096 |
| `mixed`, collectors | 1,694 | 1,738 | 840 | 694 |
| `mixed`, remote write | 2,016 | 2,123 | 476 | 377 |
| `mixed`, Arrow | 2,844 | 2,942 | 492 | 386 |
| `scada`, backfill | 800 | 883 | 830 | 530 |
| `thin` | 2,196 | 2,146 | 194 | 193 |

So a row whose fields share their times gains everywhere, and any other trades CPU for bytes. Dashboards come first, so **a row with times of its own is coded only if it is over ten minutes old**. A backfill is sealed before many charts meet it.
Live `mixed` therefore still logs 8.1 bytes a point, where 4.7 is possible. `liveAge` in `internal/storage/home` decides that.

These are with that rule, over the build before, side by side on the busy host.

| | CPU | Runs |
|---|---|---|
| Dashboards of five minutes: `lines`, `mixed` | 0.98, 1.02 | One, of four clusters on two cores |
| Of an hour, likewise | 1.06, 1.12 | The same |
| Of an hour, `mixed`, each cluster on a core of its own | 1.00, 1.00, 1.00 | Three |
| `mixed`, collectors | 1.01, 1.01, 1.07 | Three, ranked |
| `mixed`, remote write | 1.01, 0.98, 0.99 | Three, ranked |
| A backfill of 25 `scada` turbines | 1.09, for 0.88 of the bytes | One |

## New series

A part that brought one new series had no rows at all. While the rare fields of `mixed` were still appearing, adding its points one by one was 7% of the nodes' CPU, against 1.6% for rows later on.
Now only that device's columns keep their names, from the new one on. The gain by itself was not timed.

## Wrong guesses

- That fewer bytes would make reading quicker by themselves. Reading is bound by cache misses in turn, and a reference adds two.
- That coded rows could replace plain ones.
- That this could halve a post's CPU time. Parsing, splitting, checking and applying were a quarter of it, and the sockets over a third.

## Leads

- A row's record is 48 bytes with two pointers, beside about 80 for a line. Offsets into one slab would take 32, and spare the collector.
- Memory for a live series is bound by the index, whose price of 360 bytes may fill three eighths of a node. That is 2.9 KiB on three nodes. A device with rows needs no head in each record, which is half of one.
- A seal still reads each series by itself. Decoding a device's rows in turn would take its times once.

## How it works in 0.7.0

### When a row is coded, and taken apart

If the device has no unsealed point in a row's span, none of its points can be a duplicate. A replica then keeps the row without reading it, and only a seal makes whole columns.

Otherwise the replica searches each series for duplicates. It takes the row apart, and adds the new points to each series' own head, in these cases:

- A point is a duplicate, has expired, or changes its series' type.
- The device already has 2,048 rows, or over 8 in that span.

A delete takes its series out of the rows in the same way. A device's columns from a new series on get no row.
