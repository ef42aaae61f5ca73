# An export plans anew when its data has moved

Status: current.

**Problem.** An export planned 512 series at once, with their files' holders, and a reader may take hours over those. When six nodes joined a cluster of three, some file left all its first holders,
and the export broke off with every node up.

| Option | Verdict |
|---|---|
| Ask for the files' holders again, and patch the plan | It fails if a merge has changed the files, and does nothing for replicas that have moved |
| Plan again every few seconds | It costs every export, and under overload a plan could grow old in the queue each time |
| Plan again after a step has timed out | Each move would stall the export for a whole timeout, and count as a failure |
| Give a plan up as soon as a piece has no node left, if it is over a second old | Chosen. The export goes on after its last point, at the same snapshot |

A fresh plan is trusted, so data that is really lost still ends in `unavailable`, and not in a loop. The points are the same, but Arrow's batches may be cut elsewhere.
