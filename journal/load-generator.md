# Measuring without disturbing, and checking beside live writes
Status: current.

## Waits count from when a dashboard was due

A client that waits for each answer slows down with the cluster, and never sees the queue that 700 independent users
would. So arrivals are Poisson and ignore earlier answers. The first run on a real cluster showed the difference. The
sampler was still a full scan. One at a time, the widest dashboard over a day took 122 ms. At 70 a second, on a machine
that was also busy with other work, the median of a lighter mix was 4.5 s and 45% failed. `--serial` remains, because only
it can say what one class costs in CPU.

A request that is in flight when a node pauses was due in healthy time. Filing it by its due time would blame the healthy
window for the fault's worst wait, so a request belongs to the first fault that it overlaps.

## Drain most answers

CPU time of the generator for each dashboard of 200 series and 1,500 points, at about 20 a second on a busy machine.
Decoding all was measured by setting `checkStride` to 1.

| | Arrow | JSON |
|---|---|---|
| Decode every answer | 19 ms | 129 ms |
| Drain it unread | 3.9 ms | 6.6 ms |
| The six nodes, for scale | 53 ms | 64 ms |

Decoding JSON would cost twice what the cluster spends. So only sampled answers are decoded, their clock stops at the
last byte, and the reference runs after the last window.

## What must a live answer hold?

The generator cannot know which writes in flight a snapshot caught.

| Option | Verdict |
|---|---|
| Check only ranges that ended a while ago | Never checks the head or freshness, where the bugs are likeliest |
| Export the raw points at the answer's snapshot | Trusts the cluster's own data, so it misses a lost write. It also adds load |
| Keep each series a prefix | Chosen |

A writer repeats a request until it is acknowledged, and only then sends that device's next. Every snapshot then holds a
prefix of each series, and every method returns the last point, so the answer says which prefix. The check demands that
it reaches the last acknowledgement before the question, and then compares every bit. The price is that a stalled write
delays the device's later ones. Their waits count from their own due times, so that delay is reported.

A year at 100 Hz is 50 GB as raw points. But each pick depends only on the pick before and on two buckets, so the check
takes the answer's own previous pick as the anchor and verifies all buckets in parallel.

## Resuming a load with no state

A marker file does not reach other machines, and a marker series can disagree with the data after a crash. Instead the
loader extends a series only at its ends within a window, by atomic writes. A one-column `m4` chart then gives the first
and last stored point, which say what is missing. Topping up a loaded day of 240 series takes 0.2 s. It cannot see a hole
that something else made; the checks then fail, as they should.

## ClickHouse's best plan

200 series of the walk to 1,500 points, ClickHouse 26.7.2.1 on 32 cores, as wall / CPU seconds. The machine's load
average was 1 to 5 for the first two columns and 25 to 30 for the others. The last column is one run.

| Plan | 1 hour | 1 day | 7 days | 89 days |
|---|---|---|---|---|
| One `GROUP BY`, default threads | 0.045 / 0.116 | 0.169 / 0.65 | 1.50 / 5.5 | |
| 16 `GROUP BY`s on series ranges, default threads | 0.023 / 0.339 | 0.072 / 1.41 | 0.92 / 21.8 | |
| The same, `max_threads = 1` | 0.015 / 0.178 | 0.047 / 0.60 | 0.29 / 3.7 | |
| With `IN` lists, and no `PREWHERE` or condition cache | **0.012 / 0.148** | **0.042 / 0.56** | 0.25 / 3.3 | |
| A query a series, default threads | | 0.096 / 1.44 | 0.40 / 8.6 | 6.5 / 137 |
| The same, one thread, no `PREWHERE` or condition cache | | 0.105 / 1.55 | **0.26 / 4.1** | **2.1 / 33** |

Leaving `max_threads` alone would have flattered us fourfold at 90 days. The bold plans are the comparison's base. Two
others use less CPU, one `GROUP BY` at an hour and 16 at 7 days, so the comparison prints those too.

## How it works in 0.7.0

### The load, the checks and the report

Each dashboard is one of 1,000 boards of 1 to 200 series, drawn with Zipf popularity. Its range is up to 1% shorter than its class, so no request repeats. Beside live writes, 80% end at the present.
`--class 1d:45,90dx200:3` means one day at mixed widths with weight 45, and 90 days of 200 series with weight 3. `90dx200u` draws 200 unrelated series afresh for each dashboard,
and names them in one request: exactly, or with a selector for each. `--panel-series 10` sends the other boards as requests of 10 series.

`--boards N` also keeps N distinct boards open and refreshes them. With `--traffic posts`, each device sends a small request every 4 s on a connection of its own. A quarter of them send at the same moment, and
one request in 50 is repeated or overtaken. Each connection takes a file descriptor of the generator, so mind its limit on open files.

`bench` keeps a few answers of each class, and afterwards compares them with the exact reference, bit for bit. Each must hold every point that was acknowledged before it was asked for. Above 10 million raw points
only `lttb` and charts on the grid are compared, and the others are reported as too long.
Under retention an answer must begin at a cut-off that was lawful meanwhile: at most 1 s early and 90 s late. `bench` reads the rules at its start, with the admin token.

A run is divided into periods, such as the healthy one and one for each fault, and each has its own report. Waits include failed requests. "CPU-s each" is the CPU time of all nodes, live writes included, over the dashboards answered. `--serial` opens one dashboard at a time, which gives each class's own CPU time.
