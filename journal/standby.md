# A second site that follows backups

Status: current.

## The problem

A backup could be restored only into an empty cluster, and `restore --match` overwrites nothing, so it kept values that had since been corrected. A second site was thus days behind, or wrong.
It should lack at most 15 minutes, chart one whole backup at all times, and take over even if the store goes down with the first site. [standby.md](../docs/reference/standby.md) has the result.

## Options

Only the chosen ones were built, so the others lost by argument.

| To find what has changed | Verdict |
|---|---|
| Mirror the source's files | No work for each point. But it needs the source's groups, series IDs and placement, and no merges of its own. A split, a transfer or a restore at the source would each need its own case |
| Have backups list changes by log index | Merges cost nothing. But an old disk or an override uses an index twice, a missed change is never mended, and deletes need a log that outlasts their tombstones |
| Replace every span whose files differ | The least code. Each merge at the source would be written again, with a tombstone for each series |
| Compare the files of the two backups | Reads nothing of the standby. But it needs the earlier files, which a prune takes, and says nothing of a round that stopped halfway |
| **Compare the new backup with the standby's own points, where the files differ** | Chosen. A wrong guess about where to look can only be too wide. A retry, a prune, a restored source, going back to the first site, and undoing a round are all this one step with other inputs |

| To show no mix | Verdict |
|---|---|
| Stage all files, and commit a `Replace` in each group | Groups commit apart, and a new leader drops what was staged. If the store is then lost, nothing can finish or undo it |
| An entry that puts a group back to an index | Files would come back to life, which shelving, offloading and every cache assume never happens |
| **Queries read a pinned cut that the topology names** | Chosen. Pins exist, and the pinned points are all that an undo needs |

Retention is followed by its rules, and not by its effect. Each backup has a later cut-off for every series, so tombstones would have rewritten the oldest window in each round.

## Measured

`scripts/standby-rounds.sh BINARY DIR NODES ROUNDS SECONDS FLAGS` ran both clusters and the load on three shared cores, with a directory as the store. These are one run each. At the end, every series had the same count, exact sum and last point in both.

**A twentieth of the fleet**, `3 2 300 --fleet wide --devices 2000 --history 0 --traffic posts`: 120,000 series and 151,000 points a second, some late or sent twice, with all files in memory. It ran before unchanged windows were left out.

| Round | New points | Backup | Uploaded | Compared | Following, with up to 5 s until it looks | Greatest lag |
|---|---|---|---|---|---|---|
| 1 | 44.7 million | 2.1 s, 2.2 core-s | 61 MB | 44.7 million | 5.7 s, 8.0 core-s | 308 s |
| 2 | 45.0 million | 1.4 s, 2.3 core-s | 83 MB | 62.5 million | 8.3 s, 13.1 core-s | 310 s |

So a new point costs the source 0.05 µs and the standby 0.29 µs, or 0.51 µs with all that it does between rounds. A round of 30,000 series with few points took 30 µs for each.

**History**, `1 3 8 --fleet sparse --devices 1000 --history 13h` or `520h` with `SHARDLINE_SLICE=1h`. Those are as many windows as 90 days and ten years have, and no two series share their times. A round had about 100 new points.

| Windows | Images | Backup, core-s | Following, core-s | The same, leaving out unchanged windows |
|---|---|---|---|---|
| 13 | 0.4 MB | 0.08 to 0.15 | 0.16 to 0.23 | |
| 520 | 11.8 MB | 0.48 to 0.72 | 1.24 to 1.50 | 0.47 to 0.74 |

**A round still grows with history.** It reads no old point, but each backup lists all runs anew. A stored run, which is one series in one window, costs the source about 0.9 µs and 23 bytes, and the standby 0.6 µs.

**A quarter, through S3**, with a backup every 5 minutes: `3 2 300 --fleet wide --devices 10000 --history 0 --traffic posts`, and `STORE` in a MinIO on loopback. The same three cores of a busy host ran that too. The source was on a disk, and the standby and the store in memory.
The lag runs from before one backup began until the next was shown.

| Share of full ingest | Round | New points | Backup | Uploaded | Compared | Following | Greatest lag |
|---|---|---|---|---|---|---|---|
| A quarter: 600,000 series, 757,000 points a second | 1 | 223 million | 4.9 s, 10 core-s | 308 MB | 223 million | 21 s, 38 core-s | 325 s |
| | 2 | 225 million | 5.6 s, 11 core-s | 416 MB | 312 million | 29 s, 72 core-s | 334 s |

No write failed. The load ends 5 s into a run's last round, which then has the cores to itself. The full fleet was not run, nor a long history, nor a distant store.
Half the fleet was too much for those cores: the load generator took two of them, 683,000 points a second were stored, and 6% of the posts failed. Its one round lagged by 334 s, and the two clusters agreed.

Ten minutes show no large merge. Each merge at the source adds its points to what is uploaded and compared, so expect a few times those bytes, and more while a finished window is merged.

## Wrong guesses

- **That a span lies within the wanted side's points.** Joined spans may begin before a backup's cut-off. The simulation showed expired points after a source had both suspended rules and others.
- **That a series with no points takes the next ones' type.** A shelved slice keeps it a float unless a tombstone covers all of that. So a series that goes or changes its type is erased for all time.
- **That a promotion should reset the cut-offs.** A lone node then believed a clock that had just jumped ahead, and expired a point. It now expires late instead.
- **That a share may be tried again within an epoch.** A paused node could erase what its successor has just written. So any failure takes a new epoch. A `Retract` that is sent twice is stale once its span has gained points.

## Left open

- An image for each window, kept while the window's files stay, would end the growth with history. Backups and their checks also list all of a group's objects.
- After a prune of the shown backup, or a change of goal within a round, nearly all points are compared. The standby could keep the images that it has used.
- A late point widens its sealed run, and so the comparison, by up to a window. The standby takes whole files from the store, one at a time for each group.
- Queries during a round read an older snapshot. A sum of 4 million points took 5 ms in a round as outside one. Dashboards were not timed.
- Strings with [one hash](../docs/internals/strings.md#strings-with-the-same-code) that take turns are fetched point by point. 2,900 of them among 17,000 others of 4 KB made an export take 40 s, and a round 52 s. Fetching strings by their places would end that.
- Each round moves the time that retention counts from, so by the code it fails any transfer of devices that is under way on the standby. A change of label there would take longer.
- A standby makes no backups. It could, between rounds.

## How it works in 0.7.0

### What comparing points allows

Step 3 compares points and not files, which has several consequences.

- A merge at the source costs the standby a comparison, and no write.
- The standby may have any number of groups, and any placement.
- An attempt that fails is simply repeated, and writes only what is still missing.
- If the earlier image has been pruned, the node goes by the cluster's own list of files. It must then compare nearly all of history.
- A promotion undoes an unfinished attempt by the same steps, with the pinned snapshot in place of the backup.
