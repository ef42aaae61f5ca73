# Merges in pieces, under one scheduler
Status: the scheduler stands. Its splits and its record of progress were replaced by [merges-by-the-clock](merges-by-the-clock.md).

## The problem

The last merge of a large group's week takes about four hours, and was one job. A restart of its leader or holder began it again, and any restarted node waited for it before it was ready,
so a rolling upgrade could take days. Around that job had grown four schedulers, for merges, long merges, tiers and purges, and jobs that outlast elections, which had [opened two ways to lose files](upkeep.md#a-merge-that-might-never-end).

## How to commit a part

The files of different layers end at different series, so no set of whole files covers a range of series.

| Option | Verdict |
|---|---|
| Log finished files as staged, and swap them all in at the end | No extra copying. But it needs a new kind of file in the replicated state, keeps the window twice on disk for hours, and keeps long jobs by another name. Not built |
| Shrink an input's list of runs in the manifest | Copies nothing, but one file would have two lifetimes, and backups and side files take files whole. Not built |
| Write the remainders in the piece's own job | Copies half as much, but each output then needs its own layer, and so a new meaning for `Compact`. Not built |
| Split the files that cross the cut, each as a merge of one file | Chosen. The state learns nothing new, and the holder one field |

What made that cheap is that a layer already had a name that outlives its job. `Added`, the last entry that put any of a file's points in files, is kept by a split, and a merge takes its inputs' highest.
So the pieces of one merge fall into one layer by themselves. A purged file now also stays in its layer, where it used to become one of its own.

## Going on after a change of leader

I expected a new leader to need no record: the unmerged series are the deepest, so it would plan the same again. It does not, once a seal has come between. In a model of 400 seals, whose leader forgot its plan at one step in 20:

| The new leader | Result |
|---|---|
| Plans afresh, and weighs layers from the deepest series on | Over 16 runs a series. It kept starting again at the first series |
| The same, and begins at the deepest series | Still over 16, and later runs that interleaved, as each stretch of series had layers of its own |
| Reads the merge's layers from the last piece's files | 2 runs a series at the end, and the same 4.12 merges of a point as with one leader |

## The price

That model is `TestAWeekIsMergedInShortJobs`, in which a seal fills one file, as a large group's does.

| | One leader | It changes at one step in 20 |
|---|---|---|
| Merges of each point | 4.12 | 4.12 |
| Copies of each point, by splits | 1.28 | 1.30 to 1.35 |
| Largest job, of 4.1 to 4.4 million points | 160,000 | 175,000 |

So a large group writes about 30% more bytes in upkeep, as copies that decode nothing. Pieces of twice the size would copy less, and double the wait for `/ready`. A group whose merges stay under 16 files splits nothing.

While the cluster's version is that of 0.3.0, whose holders would ignore a cut, quiet windows put their long merges off, and the newest takes only a pair of layers past a piece's size.

## One scheduler

Each window gets its next task from one pure function of its files. A group has one lane for tasks that must not wait, and three for the others, of which a node with dashboards uses one.
A window now counts as quiet from its last new points. It used to count from any change, its own merges included, which would have put a pause after each piece.

The state's model test now merges random sets of files, since replicas must accept whatever a later release chooses.

Two mutants survived the first tests of whole nodes. The test's layers happened to end their files at the same series, so nothing was split. And removing a holder that was also a replica brought an election, which ended the job before the safeguard could.

## What else moved

`state` keeps what every replica must compute alike, and shows the planner only a list of live files. The unsealed points of one series became `head`, and the callers' side of seals, deletes, pins and fences became `leaders`.
The index stays in `state`: its records point at heads, tombstones and files, and those back at it, so a package boundary would only have exported all their fields.
