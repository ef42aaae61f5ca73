# Runs beside the fixes to limits, SQL and alerts in release 0.8.0

All testers were models that had not written the code. Up to eight builders and testers shared 32 cores, of which the host withheld up to a third. So the checks below ran on several commits, and few had cores of their own.

## The main job

`wholejob --size host --periods healthy,paused,woken,killed` ran three times in turn, on a quiet machine of its own. No request failed, and all 3,302 checked series were exact. Most of the fixes came after `36e88e30`.

| ms; for dashboards, the p99 of the worst class | `357f716c` | `36e88e30` |
|---|---|---|
| Healthy | 130, 200, 280 | 180, 210, 200 |
| A node paused | 640, 330, 400 | 170, 410, 320 |
| It wakes | 490, 240, 340 | 250, 470, 360 |
| A node killed | 230, 300, 500 | 150, 280, 350 |
| Posts' median | 78 to 84 | 37 to 54 |
| Posts' p99, healthy | 240, 170, 190 | 190, 170, 160 |
| CPU-seconds of the run | 1,511 to 1,516 | 1,595 to 1,692 |

The dashboards' waits overlap, so they show neither a gain nor a loss.

## The scripts

| Scripts | Commit | Passed | Failed |
|---|---|---|---|
| 94 of the faults of 0.7.0 | `6a9ea3ae`, and again `4d40d2f6` | 93 | [The post in doubt](../bugs/post_in_doubt_undoes_delete.md) |
| 268 of earlier releases | `ab1359ee` and `6a9ea3ae` | 262 | The six that [failed before](release-0.7.0.md#the-scripts-of-bugs-and-faults). Three more were first run from the wrong directory |

Only those of the day's fixes ran with `--control` too.

## The independent history check

At `4d40d2f6`, four runs had six or ten cores each, and all were clean. They checked 284,614 changes, with rules and SQL: a placed cluster that grew to 18 nodes, an upgrade from 0.7.0 with offloading, losses of power and full disks, and a standby with backups.

Of 16 earlier runs, on three or four crowded cores, 7 were clean. None showed a lost point or a wrong chart of the system's.

| Runs | What | Result |
|---|---|---|
| 7 | Losses of power, failing and full disks, changes of leader, an upgrade with offloading, a placed cluster that grows, a standby, backups | Clean |
| 4 | Upgrades, growth to 18 nodes, a standby | **Failed** requests and late statistics, beside other work on the same cores. Quieter runs of the same kinds were clean |
| 2 | Disks and leaders; backups | **Failed** by the checker, which lacked the new rule for alerts' holds, and the new flag of `restore`. They also had late statistics, and one had failed requests |
| 2 | Wide lines | **Failed.** One had four charts refused during kills. The other passed 13 GB, and its record is unchecked |
| 1 | Leaders stopped in turn | **Failed.** One alert for silence opened over 20 s late. That is not traced |

## Upgrades, at `11fe40ee`

| Run | From 0.7.0 | From 0.6.1 |
|---|---|---|
| Under load, on three cores that other tests shared | **86 requests failed** | **3,608 failed** |
| Another seed at a third of the load, and a third seed with the cores to itself | Passed | Passed |
| Up, back and up again, with backups, deletes and renames | Passed | Passed |
| Backups of four stages, restored by both releases | As documented | As documented |

The failed seed was not run again.

## The soak, at `11fe40ee`

**It failed, and was stopped after 19 of its 24 rounds.** Builds took its cores' idle time. Requests failed in seven rounds, all while the machine was most crowded, and no answer was wrong.
Resident memory rose from 518 MiB in round 8 to 587 in round 15, and was 586 in round 19. The two [causes](../bugs/state_keeps_its_longest_column.md) of [growth](../bugs/short_copies_pass_their_cache.md) that were found were fixed after that commit.

## The README, at `4d40d2f6`

A fresh clone with an empty build cache built in 230 s on two cores that CI shared, and the commands of "Your own data" worked. The demo, the whole test command on two cores and an installed build were not run.

## Leads that are not traced

- Undoing the delete of a whole device once lost 13 points of episodes, before [a likely cause](../bugs/restored_spared_value_brings_no_episodes.md) was fixed.

## Six older scripts, at `dc09ca6f`

They fail as they are written, for the [known reasons](closing-checks-0.6.1.md). Those that assume an old design were adapted again.

| Script | Adapted | Result |
|---|---|---|
| `short_windows_at_clock_change` | To the manual's two rules | All 22 cases passed |
| `unavailable_omits_ranges` | It asks for the voters, and takes any readable stretch | The export named all 7 ranges, and the chart both neighbours |
| `override_keeps_old_cut` | It loses three of five voters | Three pauses came during the override, which failed, and queries got 503. With a later pause or none, all 20 points were there |
| `override_restarts_healthy_group` | It harms no control voter, and wakes its node up to 3 s early | None of four tries lost a point |
| `whole_series_uneven_domains` | No | **Failed**, as the README says: a domain's only node had all 29 slices |
| `known_k4_upgrade_expires` | No. It rolls from 0.3.0, which must be stopped as a whole | **Not run.** `TestAnUpgradeWithAllNodesStoppedExpiresNothing` passed |

## Full runs of CI

| Commit | Result |
|---|---|
| `44743837` | **Failed,** beside eight builders and testers. Lint and four tests had faults, since fixed. Most requests failed in the race check, which is put down to starved cores |
| `19f41a21` | Passed, with the machine nearly to itself |
