# Long readers pin one index, by lease
Status: current.

**Problem.** An export held its groups' floors. Everything replaced since then stayed in the index, which stopped seals, and then
writes. One export read at 40 kB/s made live writes fail until it ended. A backup would have done the same for hours.

| Option | Verdict |
|---|---|
| Give up the hold when the index is over its limit | Writers are safe, but no long export of a busy cluster ever ends |
| Copy the list of files to the reader, and pin those | The reader must hold every group's manifest and unsealed points, and needs a second read path |
| Keep single indexes readable below the floor | Chosen. Reads do not change, and the cost is bounded by one manifest, whatever the pin's age |

A pin keeps the files that counted at its index, and the one or two seals that took the points which were then in the head.
What came and went later is forgotten as usual. Its memory is counted apart from the index, so it takes no room from new series.

Leases live only in the leader's memory, and reach the log only when the floor passes them. So a short export writes no entry. A new
leader gives every pin one whole lease, and raises no floor for as long. Logging each renewal was the alternative: an entry every
five seconds in each of up to 1,024 groups, for nothing that a restart needs. That was wrong, and from cluster version 8 on
renewals are logged: see [the bug](bugs/restarting_node_stops_all_writes.md).

A pin is revoked when its files take over an eighth of what a short disk can spare. The first rule, to revoke any pin on a short
disk, would have refused a backup to the operator who needs it most.

**Measured.** 100,000 series on a 256 MiB node, a burst of 7.5 million points, and 80 s of rest: live writes got 503 beside a slow
export before, and get 204 now. The index is as full with the export as without it (0.91). In the simulation, an export that waits
an hour, while twenty times its data comes and expires, keeps under 1.1 times its own bytes on disk.
