# Chores give way to a burst
Status: current.

## The problem

Just before the worst burst of dashboards in a trial, the nodes used 8 more of their 30 cores than usual, presumably for seals and merges. A merge let waiting steps pass between series, but its own turns were empty, so it always counted as having used least. Building tiers never gave way. All groups also reached the age of a seal together.

## The rule

While a query's step has waited for a core for over 2 ms, and for 100 ms after, a node's merges, rewrites and repairs pause. They pause for at most 10 s more than they have been free to run.

| Option | Verdict |
|---|---|
| Put off only the start of a merge | A job lasts up to a minute, and a burst a few seconds |
| Let chores hold turns, in a class of their own | Classes share the cores equally, so the chore would keep a core |
| Pause for any queue at the cores | A backfill's parsing would hold up the merges that it waits for |
| Pause a seal that has begun | It is short, and holds memory. Only its start waits, while the head is under 85% full |
| Pause the building of side files | Charts on the grid are dearer until those exist |

Each group's periods of merging have a phase of their own, and its age for a seal is up to a quarter shorter. We first took phases from multiples of the golden ratio. Those spread evenly over the longest period, but put a quarter of the groups in one tenth of the shortest.

The simulation shows the pauses and their bounds. What they gain for a real burst has not been measured.
