# The closing checks of release 0.7.0

**They did not all pass, and did not all run on one commit.** No run lost an acknowledged point or gave a wrong chart. The testers were models.

| Commit | Product code since the one before |
|---|---|
| `357f716c` | |
| `e02c1bdd` | The fixes of rules, admission, late writes and charts beside moves, and the tick for batches |
| `b5f43a96` | A last pass of `restore --match`, [where rules exist](../bugs/undo_brings_back_outdated_results.md) |
| `cc34ef0f` | One line, for an open alert whose device moves. The release has this product code |

The other runs are in [faults-0.7.0](faults-0.7.0.md), [history-check-0.7.0](history-check-0.7.0.md), [figures-0.7.0](figures-0.7.0.md) and [where the time goes](../where-the-time-goes.md).

## The soak

It ran its 24 rounds at `357f716c`, on eight cores whose idle time other jobs took. For the first ten minutes they took more. No request failed, and no answer was wrong. But **it failed its rule on leaks**, [as before](formats-0.7.0.md#the-soak). The rule compares the lowest value of the last eight rounds with that of the eight before, and we did not change it.

| Lowest in a round | 2 | 5 | 6 | 7 | 9 | 12 | 14 | 15 | 16 | 20 | 24 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Files of node 0 | 1,028 | 1,001 | 743 | 741 | 945 | 860 | 760 | 760 | 1,053 | 1,058 | 1,028 |
| Resident MiB of node 2 | 290 | 446 | 473 | 474 | 498 | 414 | 545 | 547 | 548 | 556 | 536 |
| Of node 3 | 279 | 388 | 432 | 455 | 349 | 494 | 499 | 509 | 494 | 513 | 556 |

| What failed | What we found |
|---|---|
| Files, on all five nodes | No growth. The first rounds had as many as the last, and the middle ones had a dip. At the end, no slice of node 0 was from before the last round |
| Resident memory, on two | Each had one low round in the middle. We take it that the node had then returned its garbage, which it does only after a burst of collections. But all five also rose by 6 to 10% from one third to the next |
| That rise | Between rounds 5 and 24, node 1's heap gained 22 MB in the record of deletes, and about 40 in pools of buffers and the cache of runs. The record is bounded for each group, but this run does not show it levelling off |
| Mappings, last time | They follow the threads, at four each. One node went from 38 to 44 threads, and from 223 to 248 mappings |

## Upgrades and stored formats

| `scripts/rolling-upgrade.sh`, from 0.6.1, back, and up for good | Cores | Result |
|---|---|---|
| `b5f43a96` | Four, by mistake shared with simulations and other clusters | **Failed.** 384 requests failed beside a single fault, and those that it printed were charts refused as `overloaded`. The roll took twice as long. Nothing was lost or wrong |
| `b5f43a96` | Four of its own | Passed |
| `cc34ef0f` | Eight of its own | Passed. None of 36,683 requests failed during the rolls |

The pinned data and backups of every release open in CI, and their charts are compared before, during and after the rewriting. Those of 0.7.0 were written at `30e58007`, since which no stored format has changed. No directory of 0.7.0 has a split.

## The scripts of bugs and faults

Each ran in a network namespace, and 0.6.1 was the older program. 266 ran seven or eight at a time on four to six cores. The two that need more ran alone on eight at `cc34ef0f`, and passed.

| Failed | At `e02c1bdd`, of 266 | At `cc34ef0f` | Why |
|---|---|---|---|
| `known_k4_upgrade_expires`, `short_windows_at_clock_change`, `unavailable_omits_ranges`, `override_keeps_old_cut`, `override_restarts_healthy_group`, `whole_series_uneven_domains` | 6 | 6 | They [failed before](fixes-0.7.0.md). The last is a known issue |
| `named_token_overloaded_after_restart` | 1 | 1 | It needs half of three cores to be free. Alone it passed three times at `b5f43a96`, in turn with `357f716c` |
| `recheck_after_overlap` | 1 | 0 | It removes a file from the store 5 s after a seal, and the cluster may then merge its own away. With a wait of 100 s it passed twice, and once its backups did not overlap |

Their `--control` runs were not made. Of the eight files with faults of import, three were stored rightly and five refused with nothing stored, at `357f716c`. Each case allows that.

## The README

At `e02c1bdd`, a fresh clone with an empty build cache had two cores. The demo was up after 165 s and answered its `psql` line. The commands of "Your own data" worked, `make quick` passed in 196 s, and `go test -timeout 1h ./...` in **58 minutes**. Its slowest package took 35.

The demo and those commands also worked from `go install` at `da3ff187`, and from the archive that `scripts/release.sh` built at `b5f43a96`.

## Fuzzing, seeds and mutants

- All 94 fuzz targets ran for 10 s at `357f716c`. **One failed by its own fault:** `FuzzKeptSpacesChangeNoCell` took import's question about `\"` for a wrong cell. It now reads with `--escape none`, like the package that it is compared with.
- `make simulate` passed seeds 1 to 200 at `b5f43a96`, and 201 to 1,200 at `cc34ef0f`. Its other 8,800 did not run.
- Of the 292 mutants that `357f716c` has beyond those of 0.6.1, 212 ran, and 206 were caught. The other six are now caught too. The 1,152 older ones did not run.

| Mutant | What happened | Now caught by |
|---|---|---|
| `rows-one-reference`, `rows-line-types` | They survived | A new test each |
| `rules-held-value`, `rules-mark-bulk` | Out of time in the long test of faults | The same |
| `rules-mark-write`, `rules-mark-delete` | The same | Quick tests that were there |

## CI

At `e02c1bdd` it had 22 cores, beside leftover mutants. All tests passed, but **two targets failed**. `lint-go` lacked a file that a script of ours had just trimmed from the build cache, and passed when run again. `fresh-seeds` reached its ten minutes at low priority.
