# The IDs of deletes

Status: current.

## The problem

In 0.3.0 each group that a delete reached kept a cursor under its ID, and checked the ID alone. Three faults followed, each shown by a script against real processes.

| Fault | 0.3.0 | Now |
|---|---|---|
| An ID is reused with a wider selector | 400, and 94 of 99 series erased | 400, and none of 39 |
| Deletes that find nothing, on a 256 MiB node | 26,560 filled the index for good | 11,000 leave it at 0.67, with IDs or without |
| A delete is repeated on a restored cluster | It erased the corrections | It answers with the first totals |

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not, or why |
|---|---|
| Ask all groups whether they know the ID, then erase | Two requests can both pass |
| Let one group erase first, and take its cursor for the claim | No new entry. But groups forget at different rates, and a backup cannot tell a finished delete from one that never reached some group |
| Give the cursors a share of memory, and nothing else | A 256 MiB node would remember about 4,000 IDs in place of 65,536 |
| Tell all groups when a delete has finished, so that they drop its cursor | A third round to every group, which a dying gateway skips, so a bound is still needed |
| **One group owns the ID, and logs a claim before and the totals after** | A finished delete is one record in the cluster, which a backup can carry to any number of groups |

Cursors now matter only while a delete is unfinished, so a group keeps the most recently used in a share of their own. Forgetting one must not let a delete apply twice.
Each carries the time of its first try, and a group refuses a delete without a cursor that began no later than one that it has forgotten.
That time is the sum of a cut's indexes: it needs no clock, means the same in all groups, and takes 8 bytes where the cut takes 8 for each group.

The claim also stores the range, so a repeat that says `now-1h` means the first request's hour.

## Cost

A delete with an ID has two more log entries, each covered by a cut, and one round of checks. On three nodes of one busy machine, the medians of 150 deletes, twice each:

| | Without an ID | With one |
|---|---|---|
| 0.3.0 | 10.1 and 8.1 ms | 8.8 and 8.6 ms |
| Now | 13.4 and 8.7 ms | 18.2 and 16.7 ms |

## What is left

IDs that were last used under 0.3.0 have no claim. They hold for as long as their cursors do, and are not in backups.
An unfinished delete cannot go on in a restored cluster, whose groups may differ, so its repeat is refused.

## Small deletes and the disk

Each delete had its file rewritten at once, and a replaced file stays 65 s for earlier snapshots. Five single points a second took a disk from 107 to 389 of 400 MiB in 53 s, and live writes were refused.

Waiting until a file's predecessor has gone would still double the disk after one wide delete. A budget for all replaced files would let ordinary merges starve the purges.
So a group counts only its own purges, and pauses while they keep a quarter of its points twice. The same load now goes from 108 to 126 MiB. The price is that a delete which touches every file takes four or five minutes to leave the disks.

With a budget, order matters. The planner took the newest wasteful file of the first window, which under steady deletes is always the one just rewritten. It now takes the oldest, and windows take turns.
