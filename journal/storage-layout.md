# Windows, files and who copies them
Status: current. Long merges now [commit in pieces](merges-in-pieces.md), and slices are no longer mapped files.

## The problem

A 90-day dashboard of 200 series should not be 18,000 small pieces, yet no node may hold a whole series, late points
must be accepted at any age, and any copy must give the same bytes.

## Window length

Every boundary between pieces costs the sampler edge sums and an anchor, and every run costs a look-up in its file.

| Window | Runs in 200 series x 90 days | Windows in 30 days |
|---|---|---|
| 1 day | 18,000 | 30 |
| 7 days (the default) | about 2,800 | 5 |
| 30 days | about 800 | 1 or 2, so one node may hold it all |

Seven days is the longest round length at which a month still spans several sets of holders. A fast series does not
need a shorter window, because a file also ends at 16 million points. This was arithmetic; we did not build windows
that grow with age.

## Compaction

This rule was replaced by [merges-by-the-clock](merges-by-the-clock.md).

A group seals every 10 minutes, so a week is 1,008 layers. Merging everything whenever there are more than 8 would
rewrite each point about 63 times (126 merges of half a week on average). We merge the longest stretch of neighbouring
layers that is at least three times its largest member: 4.6 rewrites, counted by `TestCompactionBoundsLayersAndRewrites`.

That held only for 1,008 seals. A large group seals every 2 or 3 minutes, and then the rule kept falling back on the smallest pair. We now start from that pair, and take in
each neighbour that is at most 1.25 times the sum. Rewrites of a point, in a model with layers of nearly equal size:

| Seals in a week | 1,008 | 3,400 | 7,500 |
|---|---|---|---|
| Three times the largest | 4.6 | 8.2 | 16.9 |
| Neighbours up to 1 times the sum | 4.1 | 6.0 | 8.3 |
| Up to 1.25 times (chosen) | 4.4 | 5.4 | 6.6 |
| Up to 2 times | 4.4 | 5.8 | 7.1 |
| The same as chosen, with 12 layers | 3.8 | 5.0 | 5.4 |
| The fewest that 8 layers allow, by the binomial bound | 3.3 | 4.5 | 5.5 |

More layers would save little, and cost each chart of the newest week a read for each. The last merge of a large group's week takes over an hour by arithmetic, so long merges run beside the others.

The first plan chose layers by size alone. That can skip a layer in the middle, and the merged run then *interleaves*
with it, which is the sampler's slow case. So layers are taken in the time order of the series that has the most runs.

## Small files: a wrong guess about huge pages

Counting runs for each series means that a bulk load with one series a request is never compacted: it left 612 files of
1 MB on a node, for 100 series over 90 days. We expected random reads of such files to suffer from TLB misses. Quiet
windows now join their small files, and copies are written 2 MiB at a time, which made Linux map 2.8 GB of them in huge
pages, from none.

| CPU-s for a dashboard of 100 series, three alternating runs on a busy machine | 90 days | 7 days | files on a node |
|---|---|---|---|
| a file for each request | 0.405, 0.422, 0.417 | 0.183, 0.185, 0.176 | 612 |
| joined, huge pages | 0.397, 0.417, 0.399 | 0.172, 0.172, 0.178 | 138 |

That is 2-4%, close to the noise: the sampler of that time was bound by arithmetic. We kept the change for the smaller
manifest and the fewer mappings.

## Copies are pulled

A seal, a repair, a move and a query on a node that lacks a file all need the same thing, so there is one mechanism: the
node that needs the file pulls it in chunks and checks its hash. A new file is *offered* from memory.

It also settles an awkward case. A seal needs only two of three copies, so two files of one window may
lack different holders; with the common holder down, no node has both, though a piece needs both. Any node can fetch
what it lacks, so the query goes on.

## Deleting a copy that has moved

"Delete my copy once the listed holders confirm theirs" can lose a file: if it moves away and back, two sets of nodes can
each hold a stale list that names the other. Confirming a copy now cancels that node's own pending deletion, so the last
deletion to begin leaves the copies that it counted on. `TestCrossedDropsLeaveACopy` holds this.

## One write path

The bulk path is not a second API with a second duplicate check. A large part goes through the same sieve, and only its
last step differs: files and one entry in place of an entry with the points. Loading 1.56 billion points on 6 nodes took
15 s, at 5.3 M points per CPU-second for three copies.
