# Snapshots: what a token holds, and how a group reads the past
Status: current.

## The problem

A query reads every group as of one cut, and its token must work for 30 s through any node. Our first idea
numbered the cuts in the control group, had home leaders report to it, and kept each point in the head, or spilled to
disk, until the floor passed it. We kept the cuts and changed those three things. These were decided by argument and
arithmetic, not by building both; the measurements are marked.

## Who asks for the cut

- *Home leaders report.* A request for 16 groups waits for up to 16 reports, and a leader that dies between commit and
  report needs its successor to report for it.
- *The gateway covers* (chosen). It collects the 16 indexes and makes one call, which its other requests share. An
  entry whose gateway died is simply not visible until a later write or the leader's upkeep covers it; nobody was told
  that it was saved.

## What the token is

- *A cut number* needs a history of cuts in replicated state, with its own expiry: at 1,000 cuts a second and 256 groups,
  65 s is 133 MB uncompressed.
- *The cut itself* (chosen), with the cluster's ID and a checksum. The control state is then one vector. The cost is a
  token that grows with the number of groups.

## Points that were sealed after the snapshot

- *Keep them in the head until the floor passes.* At 3 M points/s, 65 s and 24 bytes a point, that is 4.7 GB a copy, in
  memory or in a spill file with a format of its own.
- *Seal only below the floor.* The same memory, and `admin/seal` would take 65 s.
- *Keep only when they arrived* (chosen). The values are already in the sealed file, so a seal keeps a run-length list of
  log indexes in time order: one byte a point for one-point writes, next to nothing for batches. A read below the seal
  fetches the run from a holder and masks it. That path is slow, but only a token older than a seal takes it.

One more observation made the fresh path free: a seal's files hold exactly the points of the index at which the job
*began*, so they count from there, not from the later entry that commits them.

## What we got wrong first

A query reads a head twice: once to plan and once to sample. Our first interface told the query to start again if a seal
landed in between. With 16 groups each sealing every few seconds in a backfill, that would have been common. A read now
returns its *layout*, the last seal that it saw, and a later read on any replica reproduces that layout through the same
arrival lists.

Retrying a part after a leader change is safe, but the second copy would report every point as a replay, although the
client sent it once. Parts now carry an ID, and the group keeps outcomes until the floor passes.

## How it is checked

`internal/storage/home/state/model_test.go` interleaves the halves of writes, bulk jobs, seals, compactions, expiry, restarts and
term changes, and compares random indexes between the floor and the present with a plain map.
