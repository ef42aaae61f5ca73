# The closing checks of release 0.6.1

## The last round, at `39fa7f25`

The release has one later change of its program: the page's [expired sign-in](../bugs/expired_sign_in_freezes_live_chart.md).

### The two checkers

The model that led the fixes ran these. None showed a loss or a wrong answer, but **all four failed**. Each set-up of the independent checker ran once, with `-everyleft`.

| Run | Cores | Lines | Cause |
|---|---|---|---|
| Ten minutes of all faults | 4 | Two refused totals | [An open bug](../bugs/late_points_refuse_long_total.md) |
| Changes of members | 9 | Two refused totals | The same |
| Cells, renames and offloading | 9 | Twelve writes through healthy nodes got 503, while a node was muted | Not traced. The first three came in the cluster's first seconds, while devices moved |
| The project's check, with `--tls --tmpfs` | 5 | Overloads held up 341 requests of others, and caused two elections. 20 answers timed out, and 21 charts took a fault for an overload | The host was full, and the cluster's capacity was four dashboards a second |
| | | After a power cut, a node could not open its disk and ended. That ended the run | Probably the rig's disk. It stays shut if another mount namespace holds it, as the scripts that ran beside it can. A bare loop disk gave the same error in that way |

A tester that wrote no fix checked its own records against the promises, but at `7ccc4df7`. There the project's check passed 21 faults and three overloads.
It found [one bug](../bugs/split_fails_long_replacement.md), and did not cover wrong clocks, standbys, upgrades or most of security.

### What the fixes cost

The commands and the host are those of the [early runs](release-0.6.1.md#what-the-fixes-cost). No request failed, and all 359 checked series were exact.

| Figure | 0.6.0 | `39fa7f25` |
|---|---|---|
| CPU for a dashboard, ms | 42.3, 35.3, 36.9 | 36.0, 34.8, 35.6 |
| Dashboards at p99, ms | 60, 51, 54 | 51, 49, 55 |
| The same with a node paused | 249, 53, 59 | 53, 57, 51 |
| Posts, million points for a CPU-second | 0.95, 0.89, 0.97 | 0.90, 0.86, 0.82 |
| Posts at p99, ms | 142, 143, 142 | 135, 143, 145 |
| The slowest post, ms | 195, 159, 161 | 163, 235, 259 |
| Bulk load, million points a second | 36, 67, 67 | 67, 65, 68 |

Posts stored 4 to 15% fewer points for a CPU-second. Earlier sets were closer, and the cause was not traced. Charts through InfluxQL were not timed.

### The soak

It was **not run** on this commit. Its last whole run is that of the first round, below.

### Who ran the rest

A model that wrote none of the fixes ran these at `39fa7f25`, side by side on 14 cores.

### The scripts of bugs and faults

Of 245 scripts, 238 passed at their first run, and **seven failed**. Of their 74 controls, **one failed**.
Of the 30 scripts of the last testers and fixers, **nine failed**, and all their controls passed.
Up to 26 ran at a time on six cores. Twelve ran alone on five, among them `known_k17_posts_never_catch_up`, and all of those passed. Scripts that take an older program got 0.5.0.

| Script | Why it failed | Further runs |
|---|---|---|
| `lossy_leader_fails_writes` | One write of 600 got `unavailable`, on full cores | None is recorded |
| The control of `large_left_write_lost_uncounted` | On full cores, 10 of 24 posts were neither stored nor counted as dropped within its 50 s. The cause was not traced | Alone it passed |
| `own_entries_hide_a_lost_cut` | The node wrote the deleted `0-cut-ahead` again, and served | It **failed** again alone. It kills the node 5 ms after that file appears, which on a busy host may be before the loss is on record. On idle cores it passed five runs, with 5 to 100 ms |
| `old_node_gives_standby_a_source` | Its set-up broke, on 0.6.0 | It shows a known issue |
| `page_states_refuse_fleet_of_both_kinds`, `merged_captions_with_words_refused` | Known issues, listed after this commit | None |
| `whole_series_uneven_domains`, `late_points_refuse_long_total`, `full_record_drops_unrelated_posts`, `left_behind_note_blocks_old_promotion`, `split_fails_long_replacement` | Known issues | None |
| `second_restore_in_upgrade_keeps_first_rules` | It stops at the refusal that is its fix | The script that follows the advice passed |
| `known_k4_upgrade_expires`, `short_windows_at_clock_change`, `unavailable_omits_ranges`, `override_keeps_old_cut`, `override_restarts_healthy_group` | They assume an old design, as in the first round | Their ports are lost, and were **not run** |

The script of the known issue `formula_copies_pass_budget` passed. It depends on placement.

### Imports

| Check | Result |
|---|---|
| The eight files with faults of import | Three were stored, and five refused with nothing stored, as in the first round |
| The folder of real sensor data: 29 files in 32 imports, beside 0.6.0 | Every exit code and every exported point was the same, 7.2 million in all |

### Upgrades and stored formats

`scripts/rolling-upgrade.sh` ran once from each release, on five cores of its own.

| From | Result | Requests during the rolls, of which none failed | Slowest write then, s |
|---|---|---|---|
| `c890e7a7` | Every promise was kept | 35,863 | 1.6 |
| `1cfeeaa3` | The same | 33,785 | 0.9 |

Both trials on a slightly earlier commit **failed**, with 375 and 1,238 failed requests. Those that were read were `overloaded`. They shared three cores with other work, and the load needs four.

This commit wrote the pins of 0.6.1: data, a backup and features. They and the pins of every earlier release opened whole.

### The README

Its own blocks were run on two cores, beginning with empty caches of modules and builds. `go test -timeout 1h ./...` was **not run**.

| Check | Result |
|---|---|
| The first command in a fresh clone, with only Go on the `PATH` | It took 210 s on a busy host, where the README says about two minutes. Live charts came 2 s later |
| "Your own data", from that clone, from `go install` and from a release archive for Linux on x86-64 | All passed, as did the demo of both installed builds. In a trial, `go install` **failed**, as the example's path had not been filled in |
| `make quick` | Passed in 167 s |
| Its 48 links | All lead to a file, and to its heading if they name one |
| The known issues | `TestEveryOpenBugIsAKnownIssueWithATest` **failed**, as the index lacked two files. That is mended |

### Changed tests

The same model read all changes to existing tests from `481cf3b8` to `39fa7f25`. It ran no mutants. These are weaker, and the rest are as strict or follow a change of behaviour.

| Test | What it found |
|---|---|
| `AnOutageRenamesNoColumn` | It tries more files, but any with an outage may now be refused, and a column of words may have any name of its own |
| `TheHeadingsAloneNameTwins` | It is merged into that one. One layout now wants the numbered names of 0.6.0, as in `FlagsBesideSensorsRenameNone` |
| `ATwinOfWordsRenamesNoOtherColumn` | It is deleted. Its files are now loaded only with a mapping |
| `DevicesWithManyLatePointsOnOneClockAddUp` | It allowed 5% of refusals. It is rightly an [expected failure](../bugs/late_points_refuse_long_total.md), which takes up to 75% |

`d8391158` and `bc5f0e0e` mend six of the eight rows that the [fourth reader](release-0.6.1.md#changed-tests) left. The flood's expected failure still takes 2,399 failures, but checks the cause of each.
`RulesAgreeWithAPlainModel` is mended in part: it still trusts `Resumed` on which rule would never apply, and its check of a merger ignores where the rules in force go. The two ported scripts of overrides are not mended.

## The first round, at `99d2d296`

A model that wrote none of the fixes made these on four cores, while other work filled the rest of the host. They showed no new bug.

### The scripts of bugs and faults

Of 245 scripts, 233 passed at their first run, and **12 failed**. Seven ran at a time, except ten that share out the cores themselves.
The controls of all 74 scripts for the bugs of 0.6.0 passed. Scripts that need an older program got 0.5.0, and `upgrade_retention_rule` also passed with 0.2.0.

| Script | Why it failed | Further runs |
|---|---|---|
| `go_label_splits`, `export_slow_consumer`, `lock_reentry` | They build Go, and were started outside a checkout | Each passed in one |
| `named_token_overloaded_after_restart` | 654 dashboards got `overloaded`. It sets its load for three free cores, and six other scripts shared them | Alone it passed three of three times, and failed on 0.6.0. Beside 12 busy loops it **failed**, and so did its control, with 690 and 689 refusals. So the token was not the cause |
| `recheck_after_overlap` | Its two backups did not overlap | Alone it passed three of three times, as on 0.6.0 |
| `known_k17_posts_never_catch_up` | It needs five cores | **Not run** |
| `whole_series_uneven_domains` | [A known issue](../bugs/whole_series_uneven_domains.md) | The same on 0.6.0 |
| `known_k4_upgrade_expires` | It rolls from 0.3.0, which must now be stopped as a whole. With 0.5.0 its set-up fails, before the new program starts | The same on 0.6.0. `TestAnUpgradeWithAllNodesStoppedExpiresNothing` passed |

The other four assume an old design, and fail in the same way on 0.6.0. Each was ported to today's. No port was tried on a build that has its bug.

| Script | Assumes | Its port |
|---|---|---|
| `short_windows_at_clock_change` | One rule for all windows. The reference has another for those of an hour or less | With both rules, all 22 cases passed |
| `unavailable_omits_ranges` | That nodes 0 to 2 are the control group, and that one readable hour lies between two lost ones | It asks for the voters, and takes any readable stretch. The export named all 41 ranges, and the chart both neighbours |
| `override_keeps_old_cut` | Three control voters | It loses three of five. Twice the pause came during the override, which failed, and queries got 503. Twice it came after, and once not at all: then all 20 points were there |
| `override_restarts_healthy_group` | That an override goes through if the hung node wakes within 0.45 s of when it would be refused | It harms no control voter. With that timing it **failed**, as every override was still refused. With up to 3 s, four of six went through. None lost a point or restarted a healthy group |

`cell_holds_whole_alternating_series` passed narrowly: three nodes each hold 59 of the series' 60 slices.

### Imports

| Check | Result |
|---|---|
| The eight files with faults of import | Three were stored rightly, and five refused with advice. The first run marked two as **failed**, and its rules were then changed. `twin_headings` is stored under two names, which its case allows. The refusal of `slot_column` quotes the cell, as in 0.6.0, where its case asks for the column's name |
| The folder of real sensor data: 29 files in 32 imports, beside 0.6.0 | Every exit code and every exported point was the same. Fourteen files hold points, 7.2 million in all |

### Upgrades and stored formats

`scripts/rolling-upgrade.sh` ran three times from each release, on cores of its own. It goes forward, back and forward under load, and then lets the version rise.

| From | Result | Requests during the rolls, of which none failed | Slowest write then, s |
|---|---|---|---|
| `c890e7a7` | Every promise was kept, three times | 35,825; 36,609; 36,168 | 0.9, 0.7, 0.5 |
| `1cfeeaa3` | The same | 33,739; 35,319; 35,924 | 1.5, 0.7, 1.2 |

The tests opened the pinned data of all six releases, and the backups of the four that had backups.
Those pins were written 3 to 508 commits before their releases. So each release's own commit wrote them again: `0d2d7b2`, `b1aef2a`, `c4c6424`, `aaeaffb`, `1cfeeaa3` and `c890e7a7`. All opened whole, as did trial pins of this commit.
One earlier start of these tests **failed** before it built anything, as Go ignores a module at the root of the temporary directory.

### The README

Its own blocks were run on two cores, beginning with empty caches of modules and builds. `go test -timeout 1h ./...` was left out.

| Check | Result |
|---|---|
| The first command in a fresh clone, with only Go on the `PATH` | It built in 104 s. The demo served its page and live charts 3 s later |
| "Your own data", from that clone, from `go install` and from a release archive | All passed, as did the demo of both installed builds |
| `make quick`, after those builds | Passed in 108 s, and again in 76 |
| Its links | All lead to a file, and to its heading if they name one |
| The known issues | Each of the 22 that claims a test has one |

The reference's steps for upgrading named only 0.5.0, and lacked the changelog's warning to remove no node meanwhile. Both are mended.

## The rest of the first round

The model that led the fixes ran these, on the commits named.

### The independent checker, at `64766d41`

Each of its three set-ups ran once with `-everyleft`, on four cores. None showed a loss or a wrong answer, but **all three failed**.

| Set-up | Lines | Cause |
|---|---|---|
| Ten minutes of all faults | Eight refused totals, and a write that took 8.07 s beside three paused nodes | [An open bug](../bugs/late_points_refuse_long_total.md), and a wait that the manual allows |
| Changes of members | Two charts got `overloaded` | Not traced. Up to 13 nodes shared the cores |
| Cells, renames and offloading | Three queries got `overloaded`. Forty deletes and two replacements timed out | This set-up fills seven cores. After all nodes had restarted, a rename repeated a step for over a minute, and erasures wait for that |

A tester that wrote no fix made four more runs at `99d2d296`, with 498,000 changes and no wrong answer. One had 21 failed requests while three clusters shared four cores.
Its records covered writes, reads, deletes and backups, but only parts of the promises on service and security, and none on overload.
Telegraf 1.38.4 lost none of 11 million points under kills, pauses and wiped disks.

### The soak, at `99d2d296`

It **passed** its two hours: 24 rounds had no failed request, and no leak by its rule. It had six cores of its own, and a shared disk on which no probing sync took 0.4 s. So the cause of the failures in 0.6.0 is still a guess.

The lowest heap rose from 120 MiB in the second round to between 187 and 219 from the 14th on, much as in 0.6.0.
Profiles of all nodes, from rounds 6 and 7 to 14 and 15, show what grew. The soak sends deletes all the time, and the first three are records of those.

| What | MB a node | Its bound |
|---|---|---|
| The progress of deletes | 3.7 | 65,536 a group, or fewer by its memory |
| The audit trail | 2.7 | 8 MiB of changes |
| The record of bars | 2.5 | 2 MiB a group, and 128 KiB of old ones |
| Copied runs of popular series | 2.3 | The gateway's cache |
| The times of sealed runs, for late writes | 1.3 | They go with their files |

### What the fixes cost, at `41e278ef`

The commands and the host are those of the [early runs](release-0.6.1.md#what-the-fixes-cost). No write failed, and all 355 checked series were exact.

| Figure | 0.6.0 | `41e278ef` |
|---|---|---|
| CPU for a dashboard, ms | 46.9, 44.7, 37.3 | 35.7, 37.4, 36.1 |
| The same with a node paused | 28.1, 29.7, 32.2 | 32.2, 30.6, 32.5 |
| Slowest write with a node paused, ms | 232, 317, 102 | 240, 109, 114 |
| Posts, million points for a CPU-second | 0.91, 0.88, 0.90 | 0.75, 0.93, 0.86 |
| Posts at p99, ms | 143, 139, 143 | 190, 148, 147 |
| Bulk load, million points a second | 36, 56, 64 | 56, 68, 68 |

The host was crowded during the first two runs of 0.6.0, and less so during the first of the other. A backfill of small posts was not timed.

`check local --fault write-flood` passed three of three runs at `da463876`, on nine cores. On three busy cores, a slightly earlier build passed one of six, and `99d2d296` none of two.
