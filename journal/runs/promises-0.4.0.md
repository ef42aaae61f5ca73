# What the checks showed of 0.4.0
Status: a record of runs on release 0.4.0. [guarantees.md](../../docs/guarantees.md) has the promises.

Somebody who wrote none of the release checked it. **No run had a wrong answer or lost an acknowledged point.** The runs found six faults in errors and in service. Five are mended, and a small one remains.
The overload faults were not run here: [overload.md](overload.md) has them. All ran on one machine of 32 cores, which other work kept at a load average of 30 to 150 unless a row says more.

## Each promise

"Histories" are the runs of the [history check](../../docs/history-check.md) in the next table, whose last commit is `51b9875`. "Go test" means that only the test which guarantees.md names covers it.

| Promise | How it was checked | Result |
|---|---|---|
| An acknowledged write is durable, appears at once, and a time holds one value | Histories with crashes, power losses, and empty, old, full and damaged disks; simulation | Kept |
| Repeats are safe, late points are taken, and 503 outranks 400 | Histories | Kept |
| Strict serializability, and snapshot tokens | Histories; clock jumps only in the simulation | Kept |
| Charts, refreshes, aggregates, gaps and neighbours are exact, on the grid and from stored levels too | Histories with `--long --cold`; the outside client; `TestGrid` | Kept |
| A sum over many series is exact | The outside client, across splits; `TestGrid`. The history check had no folds, and now sends them for its long series | Kept |
| The grid's range and steps | The outside client. The history check takes them from the product's own `GridOf` | Kept |
| An error names what was unreachable | Histories | **Broken** for the grid on a closed node, which is mended, and once on a paused node, which is not |
| No damaged byte reaches an answer | Histories for slices and logs; side files only in the simulation | Kept |
| Deletes are ordered, an ID applies once, and what is refused changes nothing | Histories, also during partitions; `TestDeletes`; fault scripts | Kept |
| A restore that has ended writes no more | A fault script with a node cut off; its simulation. Histories restore under faults, but do not judge reads meanwhile | Kept |
| Expired times can be written once a rule is relaxed | Histories | **Broken**; mended |
| Exports and backups hold one snapshot | Histories; `TestBackups` | Kept, but exports timed out behind a slow read; mended |
| With one node down, cut off or stuck no other request fails, and service returns with the nodes | Histories | **Broken** in two ways, both by writes refused as `overloaded`; mended |
| Nodes join, leave and restart, and groups split, with no failed request | Histories with `grow`; `TestSplitsUnderFaults` | Kept |
| A rolling upgrade from 0.3.0, and back before the version rises | Histories that start on `c4c6424` | Kept |
| `import` stores every cell or says why not | Histories; eight awkward files | Kept |
| Tokens change with no restart | Histories with `--tls` | Kept |
| The budget, InfluxDB's rows, old data, no whole series on a node, strangers and other origins | Go test | Not run here |

**Not checked:** a soak of two hours, power loss on separate machines, and 10,000 seeds. On real processes no run was seen to cut a merge into pieces, and none had more than 13 nodes, so none shared holders between small windows.
The history check causes one fault at a time, apart from those in `grow`; only the simulation overlaps them.

## Every run of the history check

All used a build with the tag `checked`. The 43 faults ran in two halves with `--tls --tmpfs`: from `kill` to `failed-fsync`, and from `stalled-disk` to `grow`. "Long" adds `--long --cold --slice 24h --rate 20`.
"Growth" is a long run of eleven faults around `grow`. "Upgrade" is `kill,rolling-upgrade,backup,grow,kill` with long series. The seed was 1, but 2 for the plain halves at `bc8ae36`.

| Commit | First half | Second half | First, long | Second, long | Growth | Upgrade |
|---|---|---|---|---|---|---|
| `9a34575` | **168 writes refused** in `deadlock-and-stop` (3) | **59 ranges not named** in `lost-disk` (4) | | | Kept | Kept |
| `bc8ae36` | Kept | Kept | Kept | **5 writes refused** after `kill-three` (5) | | |
| `7ad83f1` | Kept | Kept | **41 writes refused** in `raft-deadlock` (3) and after `old-majority` (5) | Kept | Kept | Kept |
| `51b9875` | **One chart got the wrong error** in `pause` (6) | Kept | Kept | Kept | | Kept |

At `51b9875` a further run of eight faults, mostly deadlocks and lost majorities, kept every promise.
In the two growth runs, stored levels answered for 539 and 180 series, and in part for 407 and 115 more, counted since each node's last start.

**The outside client** is a throwaway program in Python, written from the API's rules alone, with integer arithmetic. Beside both growth runs it wrote, deleted and read twelve series of three days.
All of its 1,633 grid charts and 1,041 sums over six series were exact.

## What broke, and why

An earlier run with `--long` and the default slice of a minute had shown a `no_room`, and then a refresh that differed. That was the check's mistake: three days of such windows fill the index, and its model kept the refused points.
To be sure, a variant read the device back after each refusal. All 13 times exactly the refused number of points was missing, and no later answer differed. The check now refuses such a slice length.
The variant's run and a plain one beside it, on `7937ab2` at a load average of 350, also had 1,430 and 264 failed requests, which we did not study one by one. They showed the first two faults.

1. **A change of retention did not wait.** After 2 s it reported success, though a group still had the old rule. The next write got `too_old` for 21,180 points, which a sender drops. It now waits, or fails and says that the change is saved.
2. **A read from just before a seal took time by the square of the seal's windows**, under the group's lock. With thousands of windows, exports timed out and all three replicas called themselves stuck. It is now linear.
3. **Writes that waited for a deadlocked leader shut the other nodes' doors.** Such a leader answers pings for the 2 s until it is replaced, so the wait looked like a queue. A leader now reports that it has stood still for half a second.
   The first mend covered only a replica that applies nothing, and a later run found the same for one that takes no messages. That second case has no test but the history check.
4. **A closed node named the range that a grid chart asked for**, and not the wider one that it reads.
5. **Writes that waited for a control group with no leader shut the doors too**, and for up to some seconds after it was back. They share one call, so they never learnt that it failed.
   The first mend looked for a majority that is down, and missed a group that waits by the restart rule. Any call that finds no leader for 400 ms now counts.
6. **Not mended:** a chart that reached a node 13 ms before that was paused for 6 s got `overloaded` when the node woke, where `unavailable` with its ranges is right. Both are a 503. The gateway probably counts its own pause as time in a queue.

Faults 3 and 5 have one root that remains: a door takes every long wait for a queue unless somebody tells it of an outage, and four hung writes can shut it. Another kind of wait could do so again.

## The other checks

| Check | Commit | Result |
|---|---|---|
| Simulation: 100 seeds each of ten tests | `7937ab2` or just after | Passed |
| 1,500 seeds of the cluster, 500 of deletes, 200 of the grid, and 100 of each of the seven tests with splits | `9a34575` | Passed |
| 3,000 of consensus, 700 of deletes, 400 of the grid, and 100 of each with splits | `bc8ae36` | Passed |
| 700 of deletes, 400 of the grid, 300 of refreshes, 200 of backups, and 100 of each with splits, and 3,000 of consensus | `7ad83f1` | Passed. A run of 10,000 of the cluster was stopped for lack of time, after about a third of its processor time, with no failure. |
| 2,000 seeds of the cluster | `51b9875` | Passed |
| 24 scripts that each show a fault of 0.3.0 | `7ad83f1`, and once before | 22 passed. Two delete with bounds such as `end=2000`, which the API now rightly refuses: one stops, and the other passes without deleting. Both pass with the same times in RFC 3339. |
| Eight files that 0.3.0 imported wrongly | `7ad83f1`, and once before | Five are stored rightly, two of them with the flag that the refusal names. Three are refused with their cause, and store nothing. |

## The tests that changed

The changes to the tests of 0.3.0 were read up to `7937ab2`; of test files that were deleted whole, mostly just the names. One was looser without need, and is strict again: an overwritten slice had to fail its checksum, and had come to pass with any unreadable byte.
These are looser for a reason:

- Merges in pieces may leave twice the runs for a while, and rewrite a point 6 times and copy it 1.5, where a week of seals every 10 minutes was held to 4.6.
- A flow may hold three large requests and not two. The five tests of starvation and of one client's excess went with those mechanisms, so nothing now tests a door on a machine that other programs starve.
- Of the statements that are compared with `influxd`, 80% must have rows and not 90%, but there are three times as many.
- The hash that pins tiers changed twice, as the writer now keeps more. 0.3.0 ran beside these files in the upgrade runs.
