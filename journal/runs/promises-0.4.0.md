# What the checks showed of 0.4.0
Status: a record of runs on release 0.4.0. [guarantees.md](../../docs/reference/guarantees.md) has the promises.

The release was checked in two rounds, each by a checker that had written none of it. The first ended at `51b9875`. The second covers what came later: hubs, sketches, lines that are drawn at the replica,
the new admission, and the changes to removals and restores. **No run of either round had a wrong answer or lost an acknowledged point.** They found nine faults in errors and in service, which are listed below.
The product's code has not changed since `fe70d09`, on which all seven runs of the history check and 10,000 seeds of the simulation passed. The soak did not pass.

All ran on one host of 32 cores, which other work kept at a load average of 20 to 520 in the second round. When that work starved the nodes or stalled their one disk, they refused requests, and the check counts those as failures.
The overload faults were not run here: [overload.md](overload.md) has them.

## What was not checked

- **Power loss on separate machines.** The check cuts the power of a disk in memory, and the simulation of a simulated one.
- **A soak on the final commit, or one in which no request failed.** See [the soak](#the-soak).
- **Overlapping faults on real processes**, apart from those in `grow`. Only the simulation overlaps them.
- **More than 33 real nodes under the history check.** With 32, only two nodes are hubs, so a random fault seldom hits one. A build in which every small write takes a hub makes up for that.
- **Reads during a restore** are not judged, only those before and after it. On real processes no run was seen to cut a merge into pieces.

## Each promise

"Histories" are the runs of the [history check](../../docs/internals/history-check.md) in the next section. "Go test" means that only the test which guarantees.md names covers it.

| Promise | How it was checked | Result |
|---|---|---|
| An acknowledged write is durable, appears at once, and a time holds one value | Histories with crashes, power losses, and empty, old, full and damaged disks, also by way of hubs; simulation | Kept |
| Repeats are safe, late points are taken, and 503 outranks 400 | Histories | Kept |
| Strict serializability, and snapshot tokens | Histories; clock jumps only in the simulation | Kept |
| Charts, refreshes, aggregates, gaps, neighbours and sums over many series are exact, on the grid and from stored levels too | Histories with `--long`; `TestGrid`; in the first round an outside client | Kept, but some charts failed (7); mended |
| An error names what was unreachable | Histories | **Broken** twice (4, 6); mended. A starved host can still make a fault look like an overload |
| No damaged byte reaches an answer | Histories for slices and logs; side files only in the simulation | Kept |
| Deletes are ordered, an ID applies once, and what is refused changes nothing | Histories, also during partitions; `TestDeletes` | Kept |
| A restore that has ended writes no more, and undoes no later delete | Simulation. Histories restore and then delete, under faults | Kept |
| Expired times can be written once a rule is relaxed | Histories | **Broken** (1); mended |
| Exports and backups hold one snapshot | Histories; `TestBackups` | Kept, but exports timed out (2); mended |
| With one node down, cut off or stuck no other request fails, and service returns with the nodes | Histories, also of a nearly idle cluster, whose pulses are slow | **Broken** by refused writes (3, 5, 8); mended, unless all nodes are starved or stalled at once |
| Nodes join, leave and restart, and groups split, with no failed request | Histories with `remove` and `grow`; `TestSplitsUnderFaults` | Kept, except in two runs on a starved host |
| A rolling upgrade from 0.3.0, and back before the version rises | Histories that start on `c4c6424` | Kept |
| `import` stores every cell or says why not | Histories; in the first round eight awkward files | Kept |
| Tokens change with no restart | Histories with `--tls` | Kept |
| The budget, InfluxDB's rows, old data, no whole series on a node, strangers and other origins | Go test | Not run here |

## Every run of the history check

All used a build with the tag `checked`, and the seed 1. The 43 faults ran in two halves with `--tls --tmpfs`: from `kill` to `failed-fsync`, and from `stalled-disk` to `grow`. "Long" adds `--long --cold --slice 24h --rate 20`.
"Upgrade" is `kill,rolling-upgrade,backup,grow,kill` with long series. "All hubs" is a build whose `HubParts` is 1, with `--wide --rate 20`. The load is the host's load average at the run's start and end.

### The second round

| Commit | Run | Load | Requests | Result |
|---|---|---|---|---|
| `feef609` | First half | 66, 145 | 96,496 | **12 writes refused** in `deleted-slices` (8) |
| `feef609` | Second half, long | 66, 207 | 23,130 | **Two charts failed** (7) |
| `feef609` with a counter | First half, all hubs, 6 nodes | 91, 95 | 54,146 | Kept |
| `67d18b6` | 18 faults on 32 nodes, `--wide` | 74, 131 | 33,947 | Kept; hubs stored 8,152 parts after the last `kill-all` |
| `67d18b6` | Upgrade | 113, 174 | 10,265 | **8 writes refused**, in the second in which the soak's were, on the same disk (8) |
| `67d18b6` | 8 nodes, 12 times the long reads, 12 restarts, pauses and kills | 113, 114 | 18,393 | Kept |
| `22eab4e` | First half, long | 162, 118 | 16,614 | Kept |
| `22eab4e` | Second half | 162, 115 | 170,250 | **3,922 requests failed** in `grow`, which did not settle in 3 minutes |
| `22eab4e` | Second half, all hubs | 118, 76 | 134,039 | **6 charts got `overloaded`** while all nodes had a fault |
| `22eab4e` | Upgrade | 115, 99 | 8,896 | Kept |
| `22eab4e` | 20 faults on 7 nodes of one core, `--rate 1` | 117, 64 | 1,737 | Kept |
| `836a2c0` | First half, `--rate 40` | 521, 377 | 37,245 | Kept |
| `836a2c0` | Second half, `--rate 40` | 76, 521 | 47,107 | Kept |
| `836a2c0` | 20 partitions and pauses, long, with one restore | 76, 104 | 14,376 | Kept |
| `836a2c0` | Second half, all hubs | 104, 226 | 135,741 | **142 recorded requests failed** in `grow`, which did not settle in 3 minutes |
| `836a2c0` | Race detector, all hubs, long, 6 faults | 384, 303 | 5,421 | No race and no wrong answer. 225 requests failed, which such runs do not judge |
| `fe70d09` | First half, `--rate 40` | 37, 92 | 33,640 | Kept |
| `fe70d09` | Second half, `--rate 40` | 37, 66 | 43,786 | Kept |
| `fe70d09` | First half, long | 66, 21 | 16,236 | Kept |
| `fe70d09` | Second half, long | 92, 26 | 19,673 | Kept |
| `fe70d09` | Upgrade | 37, 114 | 8,664 | Kept |
| `fe70d09` | 18 faults on 32 nodes, `--wide` | 114, 85 | 34,513 | Kept; hubs stored 10,724 parts after the last `kill-all` |
| `fe70d09` | First half, all hubs, 6 nodes | 85, 21 | 49,532 | Kept |

In a wide run each request is recorded up to seven times, once for each board that it covers. One more upgrade run never started, since 0.3.0 does not know the flag that `--cold` passes.

Both failures at `22eab4e` began in the same minute, in which both soaks also refused requests. The failure in `grow` at `836a2c0` began at a load of about 380, and the soaks refused requests then too.
Its files were still moving when the check gave up, with 665 to go. So starvation is the likely cause of all three, but we did not prove that. The two runs that did not settle skipped their final reads, so they say nothing about lost points.

### The first round

"Growth" is a long run of eleven faults around `grow`. The plain halves at `bc8ae36` had the seed 2.

| Commit | First half | Second half | First, long | Second, long | Growth | Upgrade |
|---|---|---|---|---|---|---|
| `9a34575` | **168 writes refused** in `deadlock-and-stop` (3) | **59 ranges not named** in `lost-disk` (4) | | | Kept | Kept |
| `bc8ae36` | Kept | Kept | Kept | **5 writes refused** after `kill-three` (5) | | |
| `7ad83f1` | Kept | Kept | **41 writes refused** in `raft-deadlock` (3) and after `old-majority` (5) | Kept | Kept | Kept |
| `51b9875` | **One chart got the wrong error** in `pause` (6) | Kept | Kept | Kept | | Kept |

A further run of eight faults at `51b9875` kept every promise. Two runs on `7937ab2`, at a load average of 350, had 1,430 and 264 failed requests, and showed the first two faults.
An earlier one had a refresh that differed, which was the check's own mistake: its model kept points that were refused for `no_room`.

The outside client was a throwaway program in Python, written from the API's rules alone. Beside both growth runs, all of its 1,633 grid charts and 1,041 sums over six series were exact.

## The soak

**Neither soak passed**, since requests failed in a third or more of their rounds. No request hung, no checked answer was wrong, and no node logged an error or a panic. Both shared their cores with other work.

| | First | Second |
|---|---|---|
| Commit, and where the data lay | `feef609`, on the shared disk | `22eab4e`, in memory |
| Length | 2 hours, 24 rounds | 93 minutes, 18 rounds |
| Rounds with failed requests | 8 | 8 |
| Heap, in the middle round and the last | 199 and 219 MiB | 96 and 101 MiB |
| Resident memory | 528 and 510 MiB | 294 and 314 MiB |
| Goroutines | 133 and 124 | 129 and 128 |
| Mappings | 281 and 300 | 180 and 180 |
| The rule for leaks | Met | **One node's heap went from 51 to 86 MiB** |

Each figure is a round's lowest value, on the node where that is highest. Descriptors and files went up and down with the merges, and met the rule on every node.

The second soak's rise is unexplained. The highest of the five heaps stayed between 76 and 102 MiB from the sixth round on, so that node may only have filled its caches late. We took no profile.

Nearly all failures were 503 `overloaded`. The first soak also had 21 writes that timed out, 20 of them in 8 s during which all its nodes were slow and the soak in memory was not, so the disk had probably stalled.
In the second, two dashboards failed with another error, which `bench` did not print. Failures often came in the same seconds on unrelated clusters of the host. The soak should be run again on a machine of its own.

## What broke, and why

1. **A change of retention did not wait.** After 2 s it reported success, though a group still had the old rule. The next write got `too_old` for 21,180 points, which a sender drops. It now waits, or fails and says that the change is saved.
2. **A read from just before a seal took time by the square of the seal's windows**, under the group's lock. With thousands of windows, exports timed out and all three replicas called themselves stuck. It is now linear.
3. **Writes that waited for a deadlocked leader shut the other nodes' doors.** Such a leader answers pings for the 2 s until it is replaced, so the wait looked like a queue. A leader now reports that it has stood still for half a second.
4. **A closed node named the range that a grid chart asked for**, and not the wider one that it reads.
5. **Writes that waited for a control group with no leader shut the doors too.** Any call that finds no leader for 400 ms now counts as an outage.
6. **A node took its own pause for a queue**, and answered `overloaded` where `unavailable` is right. `8cbff71` mended that.
7. **An `lttb-time` chart over a sieved run with uneven times could fail with 503.** A sieve names such a run's edges by negative numbers, and a sketch took them for counts of points. The gateway refused the answer as malformed, or the task panicked.
   Sketches were tested, and so were sieves, but no test had both. The tests of sieves and of histories now also sketch, and a history run fails if any task has panicked.
8. **A steady trickle of writes was refused whenever writes were slow for another reason.** This is the root of 3 and 5 too. Since `79c00e9` a gateway's usual rate may pass its limit for up to 2 s.
   Longer stalls of all nodes still bring refusals.
9. **The Go client divided by zero** when it refreshed a chart whose answer repeated a time. No node sends such an answer. The fuzzer found it.

## The other checks

| Check | Commit | Result |
|---|---|---|
| 10,000 seeds of the cluster | `fe70d09` | Passed |
| 3,000 seeds of the cluster | `836a2c0` | Passed |
| 200 seeds each of the grid, tiers, deletes, refreshes, backups, three tests of restores and two of removals | `836a2c0` | Passed |
| 300 seeds each of the cluster, hubs, the grid and deletes | `feef609` with a counter | Passed |
| 40 seeds each of the 54 tests in `sim/promises` that do not just repeat a seed | The same | One failed under the lock checker: a backup reported its progress under a lock. `413f60b` mended that |
| All 216 mutants | `67d18b6` | 215 were caught. `level-vague` survived, so it has a new test |
| The 5 later mutants of the grid's parts, `level-vague`, and 36 whose code had changed or lies near such code | `9bf63b4` but for a linter's change | Caught |
| The mutants `no-habit`, `newcomer-silence` and `old-delay` | `ac4bb32` | Caught |
| 24 fuzz targets for 45 s each, of readers and kernels that changed | `67d18b6` | One fault (9). One target ended with Go's own "context deadline exceeded", and no failing input. Two of the sampling kernel ran under 1,000 inputs |
| 7 of them again for 30 s, those two failures included | `9bf63b4` but for a linter's change | Passed |
| First round: 3,000 seeds of consensus, and 100 of each test with splits | `7ad83f1` | Passed |
| First round: 24 scripts that each show a fault of 0.3.0, and eight files that it imported wrongly | `7ad83f1` | All are mended. Two scripts needed their times in RFC 3339, and three files are now refused with their cause |

## The tests that changed

The changes to existing tests were read up to `7937ab2`, and again from `fe3264d` to `ba3bb90`. Four were looser without need, and are strict again:

- An overwritten slice must fail its checksum.
- `TestTimeSetLacksExactlyTheAbsentTimes` holds grids to exactness on every seed, and a new test covers times that take too many grids.
- `TestColdSeriesKeepToTheirOwners` lets an owner shed at most half of its series at the onset of a load, with no hedge, and none after five reads.
- `TestPopularChartIsSampledAtItsGateway` bounds from both sides when a run is copied.

`TestAChildOnAnOldDiskWaitsForItsPeers` now waits for its split. It is as strict as before, and still catches the mutants `fork-trust` and `fork-empty`.

These are looser for a reason:

- Merges in pieces may leave twice the runs for a while, and rewrite a point 6 times and copy it 1.5, where a week of seals every 10 minutes was held to 4.6.
- A flow may hold three large requests and not two. The tests of starvation went with that mechanism.
- A body that waits for memory now follows the limiter's one rule, so its refusal may take 1.2 s and not 1 s. A large write is refused behind 4 s of parsing, and waits behind 2 s, which used to refuse it.
- A short series takes three rounds by `lttb` and not two, since sketches replaced the fetch of all its points.
- Of the statements that are compared with `influxd`, 80% must have rows and not 90%, but there are three times as many.
- The hash that pins tiers changed twice, and the data in `0.4.0-split` was written anew. Both are formats that no release had written. The data of earlier releases is untouched.
