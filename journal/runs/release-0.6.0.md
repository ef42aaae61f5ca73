# Runs on the way to release 0.6.0

These were made while the losses and recovery were being mended, on one busy host, and not on one commit. The testers were models that had not written the code. Their finds are in [bugs](../bugs/README.md).

| Check | Result |
|---|---|
| The independent history check, with power cuts, absent machines, old and empty disks, zones, splits and mixes with 0.5.0 | 11 runs and 876,000 changes, with no loss. Four [refusals by chance](../bugs/turns_refused_by_chance.md). Two other alarms went once the checker's own assumptions were corrected, in shorter runs |
| The project's check, with unsynced writes lost | Every promise kept on 3, 3+2, 5 and 9 nodes. Two runs failed in the rig, as a disk did not unmount, and passed in a mount namespace of their own |
| `TestRecoveryUnderFaults` | 25,500 seeds passed on three commits. Of 20,000 more at `4c04119`, [one failed](../bugs/damaged_heir_waits_for_ever.md) |
| The demo's fleet, rolled from `1cfeeaa3` under load | No failed request, and 283 series exact: during the roll, and afterwards by `lttb`, by `m4` and on the grid |
| One of three zones killed, beside 1,500 posts and 70 dashboards a second and a burst of 700, with no retries | No failed request. The slowest post took 332 ms. The nodes used 1.6 of 7 cores, so this was no peak |
| Upgrades with all nodes stopped, from 0.1.0 to 0.4.0 | Exact |
| Backups to a directory, MinIO and SeaweedFS, under kills and racing prunes | None of 383 lost a file |

## Seen, and not followed up

- A node on an old disk opens twice. A request that reaches the first opening can wait 5 s and fail.
- A disk that fills in the middle of a reign holds its group up. An heir that takes over 10 s for its checkpoint can be deposed.
- Once, with three of six nodes paused, a range that an error listed only as `unchecked` failed when it was asked for again.
- Counting 600,000 scattered late points got 422 before they were merged, and then took 14 to 18 s.
- By the code, a float series may stay a float when a ranged delete has removed its shelved points and integers follow.
- With `FROM a, b`, a name that is a tag in one and a skipped string in the other is taken for a tag in both.
- On the page, like series whose names differ by letters can still get two axes, of which the second is marked.

## Against release 0.5.0, before the write path was redesigned

On one host of 32 cores, three runs each of `1cfeeaa3` and `ce35416`, in turn. The machine was short of its host's cores during the first pair, whose figures come first.

```sh
shardline bench --devices 4 --history 30d --duration 10s --warm-up 4s
shardline bench --fleet mixed --devices 6000 --traffic posts --write-every 1s --history 0 --rate 0 --warm-up 4s --duration 10s
```

| | 0.5.0 | 0.6.0 |
|---|---|---|
| 70 dashboards a second: p99, ms | 281, 74, 67 | 75, 73, 72 |
| CPU ms a dashboard, with background work | 109, 95, 83 | 96, 87, 95 |
| Posts of every second: p99, ms | 94, 91, 91 | 125, 96, 93 |
| Thousand points a CPU-second | 125, 128, 125 | 105, 126, 119 |

## After cells, offloading, rows, text and tokens

| Check | Result |
|---|---|
| The rolling upgrade from `1cfeeaa3`, on three cores of a busy host | Four runs failed, all by queries that got `overloaded`, and none in the upgrade itself. Two showed a short outage that was taken for an overload, and a first wave that was limited among few gateways. Both are mended. The others were in `empty-disk` |
| The independent history check, with offloading and changes of the label | One run of five failed, with 4 extra points in each field of one device just after a brief retention rule. The other four were of a copy that set that cut-off 5 s later, which was wrong: they say nothing of a rule's first moments. A fault with those signs has since been [reproduced and mended](../bugs/new_rule_counts_from_before_it.md) |
| The same check, unchanged, three times for 5 minutes after that fix | No wrong answer, in 69 expiries. **One run failed**: with three control voters paused, two errors named only some ranges, and others were unavailable too. By their times, those two queries had the token of a snapshot, which needs no control group, and the check asks again without it. A run before the fix passed, with 14 expiries |
| The whole job on one host | [Its figures](whole-job-0.6.0.md#on-one-host-before-all-that). The widest charts queue at admission while the nodes use under half their cores, and a post's median is one tick |

## After the standby, corrections, almanacs and debts

| Check | Result |
|---|---|
| The soak at `c27eefcc`, for 70 minutes on six cores | 14 rounds with no failed request, and no leak by its rule. The lowest resident memory still rose from 409 MiB in the third to 505 in the last. An earlier start failed, as the check sent a wrong method |
| The rolling upgrade from `1cfeeaa3`, with 33 wide writes a second again | Five of five passed on three cores. Later one failed on six cores that were shared, by 102 refusals from gateways of 0.5.0, and one passed on cores of its own |
| The independent history check, unchanged | No wrong answer in five runs, but two failed with ranges that an error had not named. Its second query drops the first one's snapshot, and so needs the control group, which was down. Release 0.5.0 does the same. Its runs beside 0.5.0 fail too, on merges that it judges as those of 0.4.0 |

## A rehearsal of the release checks

A tester, a model that had written none of the code, made these on five cores of a busy host. Several runs shared those cores.

| Check | Commit | Result |
|---|---|---|
| The 24 scripts of the faults of 0.3.0, and the 33 of import | `36ce9cc7` | All passed |
| The eight files with faults of import | `be884b89` | Three were stored rightly, and five refused in the words that their cases ask for |
| The four scripts that roll from 0.3.0 | `36ce9cc7` | **All failed**, three by waiting for ever. That upgrade no longer exists |
| Three of those, rolling from 0.5.0 | `d05b6870` | Passed. The fourth is about a rule that only 0.3.0 misread |
| The 25 scripts of limits | `d05b6870` | All passed |
| The independent history check, with three of five nodes down | `36ce9cc7` | **Failed**: six errors [left out ranges](../bugs/tokens_leave_ranges_unnamed.md) |
| The same, after that fix | `be884b89` | Passed |
| The same beside 0.5.0, with all faults | `36ce9cc7` | **Failed**: three wrong merges, all in one answer of a node that still ran 0.5.0. The check expects such a node to make the mistake of 0.4.0 |
| A copy that expects the right mean of every node | `d05b6870` | Passed |
| Its profile `grid` | `d05b6870` | Passed |
| Its profile `fuzz` | `d05b6870` | No result. The check itself loops for ever if that profile meets the fault `migrate` |
| The project's check, first with named tokens | Before `4a6d2500` | **Three runs failed.** Two showed [errors with no ranges or the wrong ones](../bugs/tokens_leave_ranges_unnamed.md). In the third, the check misread such an error of InfluxQL |
| With offloading, cells and power loss | `be884b89` | **Failed** at its 20th fault, `backup`. The load's new writes by tokens went on while the backup was compared |
| The same, with 18 faults | `02411320` | **Failed** at its 17th, `dead`. That fault still waited for slices that now stay put for 15 minutes, and for a fifth voter that nobody could replace |
| With 20 other faults | `02411320` | **Failed**: of 98,960 requests, one chart timed out in `grow`, with 12 nodes on five shared cores. That is [a known issue](../bugs/k20_k23_k27_shared_cores.md) |
| The rolling upgrade from `1cfeeaa3`, and back | `02411320` | Every promise was kept, in 48,417 requests |

### Scripts that cannot pass

| Script | Why | The project's test |
|---|---|---|
| `override_keeps_old_cut` | It unpacks three control voters, and there are five | `TestOverrideNeverKeepsAnOldCut`. That had become blunt: its mutant no longer compiled, and then survived, as a later step also needs the silent group. It now pauses the group at a call and not at a time, wakes it between those steps in four more seeds, and catches the mutant |
| `unavailable_omits_ranges` | It takes nodes 0 to 2 for the control group, and finds no slice that lies as it needs | `TestAnExportNamesTheLostRangesThatItDidNotComeTo` and `TestAChartNamesItsLostNeighboursWhicheverPartFailsFirst`. The mutant `also-naming` is caught |
| `override_restarts_healthy_group` | Its hung node is now a control voter, so every override is refused and changes nothing. With `--control` the override goes through, and no point is lost | `TestOverrideSparesGroupsThatHaveAMajority`, which catches `override-sound` |
| `short_windows_at_clock_change` | It holds the product to a sentence that the manual of 0.5.0 corrected, and fails on that release too | `TestShortWindowsBeginWheneverTheClocksShowAMultiple` |
| `whole_series_uneven_domains` | A zone's only node must have a copy of every slice. It is a known issue, as in 0.5.0 | `TestNoNodeHoldsAWholeSeriesInUnevenDomains`, which is expected to fail |
| `known_k4_upgrade_expires`, `known_k6_delete_id_from_old_release` | They roll from 0.3.0 | `TestAnUpgradeWithAllNodesStoppedExpiresNothing` and `TestADeleteOfAnOldReleaseAppliesOnceAfterAnUpgradeAndARestore`, on data that 0.3.0 wrote |
| `known_k5_remove_in_upgrade_loses_slices`, `held_bucket_rule_no_yes` | They need a cluster in which 0.3.0 and this release run together | None is needed. Both pass with 0.5.0 as the older program |

## The release checks at `a0d3b1f0`

The same tester made these on 11 to 18 cores, while other work filled the rest of the host. No run lost a point, and no node of this release gave a wrong answer.

| Check | Result |
|---|---|
| All 171 scripts of bugs and faults | 161 passed. Nine **failed** as [above](#scripts-that-cannot-pass). `known_k13_flood_under_many_names` **failed** on three cores: 1 of 15 dashboards took over a second |
| That script three more times, with cores for each node | Passed |
| The eight files with faults of import | All as in the rehearsal |
| The independent history check, unchanged: all its usual faults for 6 minutes, with MinIO | **Failed**, by [four writes beside a lossy link](#writes-beside-a-lossy-link). Its 69,785 changes were sound, and it caught every planted fault |
| The same: three nodes down; splits beside an operator's changes; `grid`; `fuzz` | All four passed, with 192,101 changes |
| The same beside 0.5.0 | **Failed** as in the rehearsal, on one answer of a node that ran 0.5.0. The copy that expects the right mean passed |
| The project's check with text, formulas, placement by a label, offloading and named tokens, under 27 faults that include power loss | Every promise was kept, in 128,381 requests. Five nodes are too few to form cells |
| Its `join`, `rebalance` and `grow`, on seven cores | Every promise was kept |
| The rolling upgrade from `1cfeeaa3` and back, on three cores | **Failed**: 691 requests were refused as `overloaded`. Its load needs four cores |
| The same three times on six cores | No request of 106,891 failed during the rolls. Two runs kept every promise, and **one failed** [after its closing `kill-all`](#queries-just-after-all-nodes-restart) |
| The data and backups of every release | All opened whole. So did text, cells, offloaded history and tokens that an earlier commit had written. That pin was then written anew by this one |

Just before, at `e38d7daa`, the independent check passed with all its usual faults, and with the profile `wide`.
At `e6c14cb9`, two of the tests in `check` **failed** by timeouts and refusals, while eight other clusters shared their cores. They are `TestPromisesHoldForLongSeries`, and `TestServiceReturnsWithoutOneMachine`, which had just passed five times on two quiet cores.

### Writes beside a lossy link

A leader's node lost a fifth of its packets. About 3 s later, four writes through other nodes began that got `unavailable`. Followers often found that leader silent, but it kept its group meanwhile. The cause was not traced.

Twelve more such faults, of 5% to 50%, failed no request on this commit, and twelve failed none on 0.5.0. So we do not know whether it is new. A simulation in which one node's links stall as TCP's do did not show it in 48 runs, and it has no test.

### Queries just after all nodes restart

Within a second of serving again, one gateway refused 31 queries as `overloaded`. It did so in one of the three runs on six cores. Some of them had first waited 0.6 s for their named token to be checked.
A guess is that such queries reach admission all at once, where they no longer look like the backlog of an outage. That was not tried, and it has no test but this run.

## The soak, and the tests on two cores

The soak ran its two hours at `ab3fea7f`, on six cores of its own and a shared disk. It **failed**: in one of 24 rounds, 16 requests failed. Another test's writes timed out in the same minutes, just after gigabytes had been deleted from that disk, which is the likely cause.
No answer was wrong, and its rule found no leak. The lowest heap rose from 128 MiB in the second round to 177 in the 13th, and was 175 to 211 from then on. It was not repeated on the release's commit.

On two cores with only Go, `sim/promises` passed in 938 s and `e2e` in 305. The first is past Go's default limit, so the README's command now has `-timeout 1h`.
