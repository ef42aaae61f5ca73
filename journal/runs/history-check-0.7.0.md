# The independent history check before release 0.7.0

A model that wrote none of the code ran the independent checker, and extended it. `experiments/history-check/held-values.patch` has that extension, for `patch -p1` in a copy of the checker. **No run showed a lost write or a wrong answer of the program, but seven of ten failed.**
All had `-everyleft`, and eight cores of a busy host. Runs overlapped each other, and the first two a full CI.

| Run | Commit | Flags | Faults | Changes | Reads | Result |
|---|---|---|---|---|---|---|
| 1 | `8441b920` | All faults, 5 nodes, 10 min | 33 | 207,079 | 75,010 | **Failed.** With three nodes paused, three writes got their 503 after up to 7.9 s. The checker allows 7.5 s, and the docs add the wait in line |
| 2 | `8441b920` | `-ops join,undo,join,drain,remove`, from 8 nodes, 5 min | 25 | 116,906 | 19,292 | Passed |
| 3 | `8441b920` | `-place team -ops place+rename,idle -offload 1m`, 12 nodes, 7 min | 25 | 145,386 | 20,128 | **Failed.** 93 aggregates got 503, and one `import --replace` stopped |
| 4 | `8441b920` | Extended, `light`, stopped after 2 min | | | | **Failed**, by the checker's fault: it did not resume retention after a restore |
| 5 | `8441b920` | The same, 5 min | 15 | 113,658 | 77,441 | **Failed**, by the checker's fault: it judged a backup from between its own delete of everything and its restore |
| 6 | `6bd93602` with the fix below | Extended, as 3 with 9 nodes, 4 min | 12 | 87,621 | 46,566 | Passed, but devices moved only once, as each change of retention fails a round |
| 7 | `aee87c1f` | Extended, as 1, 8 min | 18 | 182,311 | 147,340 | **Failed**, by the checker's fault: it gave an admin route 7.5 s, and not its 20 s. With three nodes down, that answered rightly after 12 s |
| 8 | `aee87c1f` | Extended, `-previous` 0.6.1, 6 min, with two in a mixed cluster | 35 | 142,054 | 84,730 | **Failed.** Five aggregates got 503 |
| 9 | `8c9724cc` | Extended, as 3, with pauses in the changes of retention. Ten rounds of moves | 18 | 141,824 | 80,734 | **Failed.** 28 reads got `overloaded` in about 20 s, while run 10 shared its cores. Not traced |
| 10 | `8c9724cc` | Extended, `-faults reload,migrate,damage,shrink,pause,starve`, 2 min | 9 | 49,415 | 31,176 | Passed |

A trial without faults came before run 4. It failed on ranges that the checker had reversed, and on its search of the logs for "differ", which a refused total also says.

## What it found

- **After devices had moved, a `time_weighted_mean` of lines got 503** (run 3). A fold read text and stale markers by name, with no generation. `6448b9a5` fixed it, and run 9 had none. One of the 93 named only a muted node, and was not traced apart.
- **During an upgrade, a node of 0.6.1 fails a `time_weighted_mean` with `by`** (run 8). That is on purpose, but the guarantees then promised no failed request.
- **`import --replace` can stop with a conflict while one node is cut off** (run 3, once, during a move). It says that it may have taken effect. Not traced.

## What was checked

| Promises | By |
|---|---|
| Durable, atomic and serializable writes; replays and conflicts; senders that leave; deletes, replacements, renames and retention | The checker as it was |
| Exact charts, refreshes, aggregates and exports; tokens; errors that name their ranges; backups; service with one node down | The same |
| Holds, units and the labels of devices are seen at once through any node, stay the same at a token, and are in backups | The extension |
| Text and stale markers end values and cut lines; states, held means, `coverage` and one formula; both kinds in exports and counts | The same |
| A value outlasts its point's expiry, is in no chart, count, export or look-up, and goes with its device's last point unless it holds `forever` | The same |

**Not checked:** `integral`, `increase`, twins, bins, a formula's `where`, held values in InfluxQL or in a mixed cluster, renames of markers or spared values, standbys, access, imports of text files, S3, power cuts, wrong clocks, full disks or indexes, the budget and speed.

## Planted faults

The extension rejects the answers of 13 flawed models. Nine faults were also built into the program, one at a time, and it found each: a token with today's settings, unread text and markers, no spared values, `forever` ignored, values that never go, a wrong merged `coverage`, lines past their hold, merges without labels, and a node with stale settings.
It missed the last in a calm cluster. It now also asks faulty nodes after each change, and found it under pauses.

## Later runs

These had the checker as it was, `-everyleft`, and six to eight cores of their own. `88a90da6` has the change to catching up that was then [held back](../catching-up.md#why-it-was-held-back).

| Commit | Flags | Faults | Changes | Result |
|---|---|---|---|---|
| `a7ce2302` | As run 3 | 24 | 162,416 | Passed |
| `88a90da6` | As run 1, with `-selftest` | 24 | 240,094 | Passed |
| `88a90da6` | As run 2 | 24 | 116,525 | **Failed.** One `import --replace` stopped, as in run 3 |
| `88a90da6` | As run 3 | 23 | 158,933 | Passed |

Both times a node had just gone deaf. In this run a leader asked the gateway whether it still waited, heard nothing for 2 s, and answered 503. The command's repeat has a condition, and got 409. Nothing was lost.
Release 0.6.1 has the same code for that question, but was not seen to fail so.

## Spans, clocks and coded rows

Another model that wrote none of the code checked [the formats of version 7](../formats-of-version-7.md). Its extension is `experiments/history-check/lines-and-spans.patch`, which applies after `held-values.patch`.
**No run showed a lost write or a wrong answer, but two of ten failed.** All had `-everyleft`, and six cores of a busy host, which a run's final check or a build sometimes shared.

The profile `lines` has devices of 9 to 60 fields with one jittered clock and missing fields, and 280 windows of history. `steps` has 1.5 million points a series, which are stepped, clamped, counted, calculated or subnormal.
From run 3 on, both also have long replacements, and charts that race late points and a seal. From run 5 on, those replacements take four seconds to send, and there are more late points.

| Run | Commit | Flags | Faults | Changes | Reads | Result |
|---|---|---|---|---|---|---|
| 1 | `fed1308e` | `lines`, any fault, backups, `-selftest`, 4 min | 14 | 77,370 | 14,773 | Passed |
| 2 | `fed1308e` | `steps`, backups, 4 min | 30 | 79,240 | 14,389 | Passed. Its check was stopped after 8 min in the oracle's subnormal arithmetic. The same record was checked once that was quicker |
| 3 | `d44962ce` | `lines`, `-ops join,idle,join,drain,remove`, 8 to 13 nodes, 3.5 min | 21 | 77,576 | 12,601 | Passed |
| 4 | `d44962ce` | `lines`, `-previous` 0.6.1, 3 min, with 25 s in a mixed cluster | 17 | 63,631 | 11,603 | Passed |
| 5 | `f3cb946a` | As 3, with no quiet times, 2.5 min | 10 | 51,461 | 8,648 | Passed |
| 6 | `f3cb946a` | `light`, `-place team -ops place+rename,idle -offload 1m`, 9 nodes, 3.5 min | 9 | 66,635 | 9,565 | Passed, with five rounds of moves |
| 7 | `f3cb946a` | `live`, any fault, backups, `-selftest`, 4 min | 9 | 110,303 | 34,893 | Passed |
| 8 | `f3cb946a` | `steps`, 2 min | 13 | 39,900 | 7,035 | Passed |
| 9 | `f3cb946a` | `lines`, `-faults term,rolling,pause,isolate,deaf`, 2 min | 9 | 48,774 | 8,365 | **Failed**, by the checker's fault: a field's outage made `import --replace` ask for `--across-gaps`, as documented. The checker now passes that when asked |
| 10 | `a418fd7d` | As 9, with `-memory 512MiB` so that replacements are spooled, 100 s | 6 | 37,500 | 6,699 | **Failed.** A chart and a listing got `overloaded` at once through healthy nodes, during `rolling` and `deaf`. The host's load was 96 at its start. Not traced |

The project's own check ran three times, and kept every promise.

| Commit | Command |
|---|---|
| `d44962ce`, `a418fd7d` | `scripts/rolling-upgrade.sh`, from 0.6.1, back, and up for good |
| `d44962ce` | `check local --tmpfs --slice 10s --rounds 2 --fault power,power-all,power-cut,old-disk-in-power-cut,stalled-disk,failed-fsync,power-all`, which drops unsynced writes. `experiments/powercut` only kills processes, and was not run |

### What the load reached

Runs 1, 2, 3, 5, 9 and 10 had builds with `-cover`, whose counts a killed node loses. In run 2, the new files of storage, formats, sampling, the gateway and replication had 2,757 of 3,130 statements run.

| Part | Evidence |
|---|---|
| Spans and clocks | The nodes' files after runs 1 to 5 had runs of 4, 16 and 64 windows, and runs on shared clocks. Run 4 had both versions of the slice |
| Links and arcs | Every statement of `sample/links.go` and `sample/arcs.go`, in run 2 |
| Coded rows, higher differences, merges on holders, reused segments | Over 88% of `head/coder.go`, `slice/differences.go`, `holder/ownmerge.go` and `raftlog/reuse.go`, in run 1 |
| Planning again | Seen only in run 5, and never after two denials |
| Replacements that are sent again | Only from memory, in run 5. Long ones were spooled, but none was seen to be read back |

**Not checked:** `holder/download.go`, a merge whose copies differ, spans with S3 or a standby, merges by the clock over real hours, and devices of many fields beside renames or placement by a label. Only the project's own check had power cuts and slow disks, and it has no old history.
