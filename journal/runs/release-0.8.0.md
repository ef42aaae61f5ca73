# The closing checks of release 0.8.0

**They did not all pass, and the soak and the README's tests ran on earlier commits.** No run lost an acknowledged point or showed a wrong answer of the system's. The testers were models.
The release has the product code of `a5ff66cf`, on which the checks ran unless a section names another. They ran side by side, each on cores of its own, with one disk. [Earlier runs](limits-0.8.0.md) have a page of their own.

## The soak, at `dc09ca6f`

**It failed.** It ran 25 rounds on eight cores of its own, while the host withheld up to 43% of all cores.

| What failed | What we found |
|---|---|
| One dashboard, in round 6 | It was refused as `overloaded`, in a period whose p99 was 3.2 s. No other request failed, and no answer was wrong |
| The rule on leaks, for files and descriptors on all five nodes | It compares the lowest round of the last third with that of the third before, in which round 17 was unusually low. Round 9 had more of both than round 25 |

| Over the five nodes, in round | 2 | 9 | 13 | 17 | 21 | 25 |
|---|---|---|---|---|---|---|
| Most files | 537 | 1,220 | 1,018 | 574 | 1,119 | 1,077 |
| Most heap, MiB | 110 | 140 | 165 | 174 | 171 | 175 |
| Most resident MiB, of 1,024 | 288 | 438 | 440 | 527 | 487 | 512 |

Memory kept within the rule, which it did not in release 0.7.0. Most nodes still ended a little above their middle rounds.

## The history checks

The project's own passed in CI, and four times side by side on three cores each at `76635bbf`. The independent one has rules and SQL in every run.

| Run | Cores | Changes | Result |
|---|---|---|---|
| An upgrade from 0.7.0, with offloading | 6 | 69,936 | Clean |
| Losses of power and full disks | 6 | 58,533 | Clean |
| A placed cluster that grows to 18 nodes | 6 | 76,231 | **Failed.** One write got 503 while a node was wiped, and four statistics were a few seconds over their minute. All were right at the end |
| The same, with another seed | 16 | 100,862 | Clean |
| A standby and failovers | 6 | 59,634 | **Failed** by the checker. Its prepared statements went on asking the former site after a promotion, and twelve answers were judged against the new one. Once it sent a snapshot to the other cluster |
| The same, with those statements mended | 10 | 69,988 | Clean |

A tester's three runs at `dc09ca6f`, on three crowded cores, all **failed**: by 4 and 14 failed requests, by 284 late statistics, and by two devices that the checker could not judge. None showed a wrong answer.

## The scripts

| Scripts | Passed | Failed |
|---|---|---|
| 94 of the faults of 0.7.0 | 93 | [The post in doubt](../bugs/post_in_doubt_undoes_delete.md) |
| 268 of earlier releases | 257 | The [six that failed before](limits-0.8.0.md), and five that then passed alone |

Those five ran among 20 on ten cores. Three need idle cores: `woken_node_stalls_the_others`, `named_token_overloaded_after_restart` and `known_k13_flood_under_many_names`. `lone_node_split_salt` failed in its own set-up, and `recheck_after_overlap` [races a merge](../bugs/damaged_backup_test_raced_a_merge.md).
No script ran with `--control`.

## Upgrades

`check local` rolled from the real 0.7.0 and 0.6.1 under load, went back, and rolled for good. Both passed, and none of 36,567 and 36,765 requests failed during the rolls.
The data and backups of every release open in CI. Those of 0.8.0 were written some commits before the release, since when no stored format has changed.

## The main job

`wholejob --size host` ran three times in turn, on a machine of its own. No request failed, and no checked series was wrong.

| ms; for dashboards, the p99 of the worst class | `357f716c` | `dc09ca6f` |
|---|---|---|
| Healthy | 130, 200, 290 | 180, 210, 280 |
| A node paused | 280, 360, 480 | 240, 270, 400 |
| It wakes | 370, 340, 710 | 550, 620, 320 |
| A node killed | 220, 330, 330 | 280, 430, 210 |
| Posts' median | 80, 78, 90 | 37, 48, 38 |
| CPU-seconds | 1,477, 1,464, 1,728 | 1,573, 1,728, 1,650 |
| Seconds waited for the host's CPU | 2, 2, **111** | 2, 19, 13 |

| The same, with only two periods | `357f716c` | `a5ff66cf` |
|---|---|---|
| Healthy | 200, 130, 190 | **360**, 170, 160 |
| A node killed | 620, 360, 210 | 300, 430, 230 |
| Posts' median | 86, 76, 78 | 47, 32, 34 |
| CPU-seconds | 1,107, 1,075, 1,021 | 1,223, 1,145, 1,160 |
| Seconds waited for the host's CPU | 29, 10, 1 | 44, 36, 1 |

The dashboards' waits overlap, so they show neither a gain nor a loss. The quiet pair of the last table took 14% more CPU.
A shorter job on a quiet host took **15% more CPU** at `102503ce`. Two thirds of that was in Go's runtime and system calls, which fits the posts' shorter wait, but we did not isolate it.
Most runs checked fewer series with the new build. The checker reads nothing from the nodes, and its count includes each series that four random dashboards lack.

## The README

At `c85e8cb5`, a fresh clone with an empty build cache had two cores. The demo was up after 111 s, and `go test -timeout 1h ./...` passed in **58 minutes**. Its slowest package took 33.
The demo and the commands of "Your own data" worked from `go install`, and from the archive of `scripts/release.sh`. `make fuzz`, `simulate` and `mutants` did not run as a whole.

## Leads that are not traced

- Renaming a chain's levels in quick succession can leave the day of the cut-off under both names, or stop on a conflict.
- In the first 20 s after the version rose, renames failed on statistics.
- Each seen once beside an upgrade from 0.7.0: an interrupted rename lost a daily statistic, a dead device's alert closed, and a rename left a false start.
- With a retention of 14 s and faults, many silences of 12 s never opened.
- After an override that was cut short, one seed of 121 left a woken leader standing aside, and the cluster did not settle.
- No mutant shows that `lacksControl` is still needed in admission.
