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

## SQL and rules

A third model that wrote none of the code checked what came after `e0dee513`. Its extension is `experiments/history-check/sql-and-rules.patch`, which applies after the other two.
**No run showed a lost write, or a wrong chart, aggregate, statistic or episode. Two answers were wrong in time, and both are fixed.**

| Found | By | Fix |
|---|---|---|
| A cursor over only a table function took its snapshot at the first `FETCH` | Reading the server, and then psql | `796f108f` takes it at `DECLARE`. The checker now declares such cursors |
| A node that was cut off listed its replicas' last alerts as the present ones, however old | Run 2 had no 503 for a list. Run 4 showed it | Such a node cannot tell this from an outage, in which alerts must stay listed. Since `a01c639a` the answer has `until`, or is a 503 if the replica never evaluated an alert. A client that ignores `until` still sees the old list |

### The promises

| Promise | Checked by |
|---|---|
| Writes are durable, atomic and strictly serializable. Dashboards are exact, fresh, of one snapshot, and whole or an error that names its ranges | The checker as it was |
| With one node down no other request fails, also while its copies are rebuilt at a pace. A query is refused only for the work before it | The same, with `dead` and `wipe`, and rushes of 30 or 40 charts. The pace itself was not measured |
| Helpers change no answer | Run 5, in which they sampled at least 878 series. They were [taken out](../helpers.md) afterwards |
| A seal of only late devices changes no answer | Run 7 did not reach it. Run 8 did, with replays and no seals on request |
| Leaves and sieves of any form give exact charts | The profiles `long` and `steps`. Which forms they had was not counted |
| `where`, `energy` and tallied windows are exact | The oracle's rationals. Run 7 reached every statement of `fold/tally.go` |
| A statement is exact, fresh, of one snapshot, and whole or an error | Rows, pushed and unpushed aggregates and `lttb` go in the record as reads, also from prepared statements and slow cursors. Eight scans of growing series must agree |
| SQL shows nothing outside a token's scope | A token for one team, in statements that name none |
| Statistics and episodes follow late, replaced and deleted points within a minute | They are compared with an export of their own snapshot. A change in the last minute must explain each difference. That minute begins anew after a fault of several nodes. At the end none may be left |
| Raw points do not expire before their statistics are stored | Points that are kept for 20 s |
| An alert is open as its points say, and no outage closes one or makes a silence | Each list must fit some moment of the last 20 s, counted likewise |
| No episode or page is missed | Twelve devices' episodes at the end, and a receiver that refuses a tenth of the posts |

**Not checked:** rules beside a restore into the live cluster, a standby or an upgrade; the scopes of rules; alerts of several fields; episodes of silence; SQL's joins, text and other table functions; the loss of power beside SQL or rules.

### Runs

All had `-everyleft`, and six cores of a busy host unless they say otherwise.

| Run | Commit | Flags | Faults | Changes | Reads | Result |
|---|---|---|---|---|---|---|
| 1 | `796f108f` | No faults, 40 s | 0 | 17,741 | 7,512 | **Failed**, by the checker's faults: its InfluxQL had a stray selector, and it wanted a line for a lone point's energy |
| 2 | `796f108f` | `live`, 13 kinds of fault, `-selftest`, 4 min | 12 | 90,070 | 35,194 | **Failed.** Eight times the checker took a selector in an error for a series. One `import --replace` stopped in doubt during a pause. That is documented if its own node was the paused one, which the checker records only since |
| 3 | `796f108f` | `light`, 12 nodes, `-place team -ops place+rename,idle -offload 1m -rush 40`, 4 min | 12 | 78,946 | 14,813 | Passed, with nine rounds of moves |
| 4 | `796f108f`, with planted faults | 3 nodes, `marooned`, 75 s | 3 | 30,190 | 5,994 | Failed, as it had to |
| 5 | `796f108f` | `long`, 12 nodes, `-place team -rush 30`, 2.5 min | 15 | 55,869 | 7,749 | Passed |
| 6 | `a01c639a` | `steps`, backups, 2 min | 12 | 45,492 | 10,273 | Passed |
| 7 | `a01c639a`, with `-cover` | `live`, 3 nodes on two cores, 2.5 min | 10 | 56,436 | 7,472 | Passed |
| 8 | `10fcb285`, with `-cover` | `quiet`, `-seal 0`, four cores, 35 s | 7 | 14,354 | 3,300 | Passed |

Run 4 had the five faults of `planted-sql-and-rules.patch` at once, and each showed under its own name: scans with no snapshot, SQL with the admin's token, deletes that leave no mark, alerts that never close, and an hour that is 1 ns too long.
Its one wrong count of replays came from those scans, and went when the record was checked without SQL. No fault was planted in the hold on expiry, or in a failed scan.

### The project's own check

| Commit | Command | Result |
|---|---|---|
| `a01c639a` | The losses of power as above, on four cores | **Failed**, with nothing lost or wrong. The cores were saturated, with charts at a median of 250 to 700 ms. After the second `old-disk-in-power-cut`, one gateway refused charts as `overloaded` for 24 s, though the median had fallen under 270 ms after five. It broke two rules 523 times. Why that gateway kept on is not traced |
| `10fcb285` | `local --tls --tmpfs --port 11000`: the overloads | **Failed** on times. A bystander waited 1.03 to 1.58 s five times, in `backfill` and `flood-and-kill`, and the p99 of `flood` was 3.2 s. That resembles [the open bug](../bugs/k24_k26_first_wave.md). No earlier build was run beside it |
| `10fcb285` | The same: the other faults | **No verdict.** It ended in `backup`, where the restored cluster did not start. With `--port`, that takes ports which moved nodes have, as `rig/backup.go` leaves out `spent`. So `refusals` and all later faults did not run. Judging the record was stopped after six minutes, at 11 GiB |
| `fbe54ca2` | `scripts/rolling-upgrade.sh`, from 0.6.1, back, and up for good | Passed |

The nodes had recovered from each fault before `backup`, but took 49 s after `deleted-slices` and 73 s after `truncated-slices`. The backup had 30,793 files. Neither was compared with an earlier build.

### A second reading

- **`0c153cbd`, which expects no empty line from an export, is as strict.** The contract promises an empty series only in a chart. An export that lacks a point still fails, one with an empty line now does, and the test of expiry asks the same as before.
  [Its reasoning](formats-0.7.0.md#exports-that-disagreed) is sound for the repeated failures. For the first six it stays an inference, since a short range can have points.
- **`a44caa9d`, in the page's test of outages, has the same assertions.** Only its search for a case changed. That also showed that an error can name under six hours, and now shows only 16, which is a span. It now bounds all the ranges together, so an error that names the whole day still fails it.

## Restores, renames and the release

A fourth model that wrote none of the code checked the rest. Its extension is `experiments/history-check/restores-and-renames.patch`, which applies after the other three.
It read the promises anew. [The list above](#the-promises) and [the first](#what-was-checked) still cover them, and it added these.

| Promise | Checked by |
|---|---|
| Rules go on after a restore, into a new cluster or an emptied one, and after a promotion | That cluster's statistics, episodes and open alerts must fit its points within a minute. Windows that had lost points to expiry must keep their statistics |
| A standby is promoted from one whole backup | Its export goes in the record as a read at that backup's time. One of its nodes restarts first |
| Rules follow renames and `restore --match` | The results under both names, and with the backup's own results restored too |
| A rename loses no point of a device with many fields | Devices of 9 to 60 fields, some missing from each line, beside moves |
| An alert may have several fields, and a rule keeps to its token's scope | Two more rules. The scoped one must have episodes in one team, and none elsewhere |
| SQL's joins and text are exact | Rows that full joins put together, and the columns of text, go in the record |
| A cluster of two releases refuses rules, and SQL there is exact or an error | Both are tried until the version rises |

**Not checked:** episodes of silence, SQL's other table functions, S3, and the loss of power, which only the project's own check has. Of moves it checks no end.
After a restore it excuses a result at the very ends of a series, if points there were deleted in the minute before the backup. That was a stated limit until `ac71380c`.

### What it found

**No run showed a lost write, or a wrong chart, aggregate, export or row.**

| Found | Run | Outcome |
|---|---|---|
| A `restore --match` that also names `_alerts` can leave edges of episodes that corrected points no longer give. They stay | 10 | [Fixed](../bugs/undo_brings_back_outdated_results.md) by `b5f43a96` |
| A moved device's alert was listed for 29 s after it had closed, while its former group changed leaders | 8 | `c596214a` |
| Statistics were stale for over a minute. A seal of a rule's own output failed its step, and short marks overtook long ones | 4 | `c57c0989` |
| A long late write asked each slice about all its times, under the state's lock. The group applied nothing for up to 6 s, and writes got 503 | 7 | `cc28712f` |
| A read at an old snapshot goes through all of a device's slices for each series and each later seal, under the same lock. With 15,000 slices a node, that too stalled a group | 7, 11 | [Open](../bugs/old_snapshot_read_stalls_its_group.md) |
| Statistics were still stale for over a minute during a rolling restart | 12 | [Open](../bugs/statistics_lag_while_leaders_change.md) |

**`import --replace` in doubt during a pause is the documented case.** The command takes its URLs in turn, and the checker had taken the first for its node. In run 2 the paused node was fourth in both lists, and its log has both withdrawn tries.
Half of the imports now get one URL, and must succeed if that node is sound. The others may end in doubt only if one of their nodes failed.

### Runs

All had `-everyleft`, SQL and rules, and six cores of a busy host. The three set-ups are those of the first table's runs 1 to 3. The third wants seven cores without SQL and rules, so requests there often took a second. Runs 1 and 2 had no extension.

| Run | Commit | Flags | Faults | Changes | Reads | Result |
|---|---|---|---|---|---|---|
| 1 | `357f716c` | Set-up 3, with builds on its cores | 27 | 110,757 | 15,880 | **Failed.** Two writes got 503 after 4 s beside a deaf node. One round moved devices |
| 2 | `357f716c` | `-previous` 0.6.1, `-offload 2m`, 4 min | 15 | 84,028 | 29,851 | **Failed.** Two aggregates met [the known refusal](../bugs/old_gateway_fails_merged_totals.md), and two imports ended in doubt |
| 3 | `357f716c` | `-faults reload,migrate,...`, `-imports 2`, 4 min | 10 | 54,822 | 16,412 | **Failed**, by the checker's faults: it wanted a table after deleting all its points, and asked a cluster that it had discarded |
| 4 | `357f716c` | Set-up 2, `-offload 2m`, with `undo,promote` beside it | 16 | 72,455 | 11,480 | **Failed** on stale statistics. One export took over 25 s, and one read got `overloaded` |
| 5 | `357f716c` | As 7 | | | | **Failed** after 17 s, by the checker's fault: its rename took a rule's output for fields |
| 6 | `357f716c` | `-previous` 0.6.1, 3 min, with 80 s in a mixed cluster | 20 | 67,269 | 12,252 | Passed. SQL could not sign in through old nodes |
| 7 | `357f716c` | `lines`, 9 nodes, `-place team -ops place+rename,idle -offload 10m`, 4 min | 18 | 72,361 | 11,826 | **Failed.** One group stalled 11 times, and 15 requests failed or hung. 13 rounds of moves |
| 8 | `a195a30e` | As 3, with `-place team -ops place,idle -offload 2m` | 7 | 29,704 | 8,927 | **Failed** on the late alert |
| 9 | `c57c0989` | Set-up 3 | 25 | 98,937 | 15,706 | **Failed**, by the checker's faults: it took a renamed device's two names for one, and refused a delete's documented 409 |
| 10 | `2430dcd0` | `quiet`, `-offload 1m -ops rename,idle,undo`, 4 min | 25 | 83,430 | 18,264 | **Failed** on the restored episodes |
| 11 | `7a01915a` | As 7 | 24 | 68,753 | 11,808 | **Failed.** One group stalled four times, and seven requests failed or hung. For 70 s another refused deletes and replacements until its slices were rewritten, 905 times with the repeats |

Steady late points keep windows from being offloaded. Set-up 3 ended with 194 of 5,643 files in the store, and then 184 of 8,478. Only run 10 offloaded all that was due.

### The closing runs

`e02c1bdd` was the first candidate. `b5f43a96` differs from it only in the last pass of `restore --match`, and `cc34ef0f` from that in one line of an alert's hand-over.

| Run | Commit | Flags | Faults | Changes | Reads | Result |
|---|---|---|---|---|---|---|
| 12 | `e02c1bdd` | Set-up 1, `-selftest` | 26 | 154,250 | 51,517 | **Failed** on stale statistics. And an export of text passed the checker's 25 s during a removal. Such exports often took over 10 s on saturated cores, which is not traced. Every fault that could be planted was caught |
| 13 | `e02c1bdd` | Set-up 3 | | | | Stopped after 20 s, for the second candidate |
| 14 | `b5f43a96` | `quiet`, `-offload 1m -ops undo+undo+undo`, 3 min | 18 | 63,388 | 14,206 | Passed, with nine restores that brought results back too |
| 15 | `b5f43a96` | Set-up 3 | 19 | 93,663 | 15,736 | **Failed.** Two writes got 503 after 4 s beside a muted node, as the control group did not answer. The cores were saturated. Not traced. Five rounds of moves |
| 16 | `b5f43a96` | Set-up 2 | 18 | 73,797 | 12,016 | Passed |
| 17 | `cc34ef0f` | `-previous` 0.6.1, `-offload 2m`, three cores, 140 s, with 48 s in a mixed cluster | 14 | 45,104 | 7,763 | **Failed.** One aggregate met the known refusal of an old node |
| 18 | `cc34ef0f` | `lines`, `-quiet 25 -place team -ops place+rename,idle`, 5 nodes on three cores, 140 s | 18 | 43,974 | 7,423 | **Failed.** Six charts got `overloaded`, one `unavailable`, and an InfluxQL request took 13 s, all but one while a node caught up from an old disk. No group stalled. Ten rounds of moves |
| 19 | `cc34ef0f` | As 20, with backups | | | | Stopped after 45 s, as we had deleted its stores and its program by mistake |
| 20 | `cc34ef0f` | `light`, `-place team -ops place+rename,idle -offload 1m`, 5 nodes, 2 min | 10 | 49,032 | 11,026 | Passed, with five rounds of moves |

None lost a write or gave a wrong answer. Runs 17 and 18 were meant to be longer and on six cores. The script that was to start them had ended, for no reason that we found, so they ran side by side in the time that was left.

### A second reading of tests

- **`withShortDisks` is as strict.** `83bc8b06` moved its window to the start of a span, and `6729c8a9` moved it back. Since `e0dee513` the file has only gained a test.
- **`awaitOffload` was weaker after `664e9010`.** With windows of seconds it no longer asked for the command's own end, so leftovers that never went could pass. `3ef2f252` keeps that first wait and its limit, and then stops expiry and wants the end.
  That wait has a longer limit than the old three minutes: until the last point's span is ripe. We first blamed only expiry, and then only ripening, but points also lie far ahead of the clock. Seeds 1 to 16 pass.
  Another model read that change. It asks for the same end as in 0.6.1, but with windows of seconds it allows more time, and no longer has expiry running meanwhile.
- **The changes to tests and to `check/` from `357f716c` to `cc34ef0f` weaken no fault test.** The judge now takes boards side by side, and adds up all their findings. Equal columns share memory by a digest of their bits, and no rule changes one.
  The tests of rules only gained seeds and cases. `TestPushingDownChangesNoAnswer` no longer counts a statement as pushed down if its model fails, which is stricter. `FuzzKeptSpacesChangeNoCell` no longer tries the default escape, whose question about a backslash its model lacks.
