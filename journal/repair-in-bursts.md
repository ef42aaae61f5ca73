# Repair runs in bursts, and waits out a reboot

Stands.

## The problem

A node pulled one file at a time, at 96 MiB/s at most, and a group's leader moved one at a time. An emptied node of 2 TB needed over 5 hours on any hardware.
Meanwhile every reboot of over 30 s set all of that node's slices moving.

## The pace

The aim is half of whatever limits the work. Nobody tells a node the speed of its disk or link.

| Option | Why not |
|---|---|
| A higher fixed rate, or a flag | It is wrong on most hardware |
| Several streams, each resting as long as it worked | They fill each other's gaps, and the device stays saturated |
| Charge the time in which any step runs, smoothly | The steps spread out until they no longer overlap, which is one stream at half speed |
| All nodes work in the same half of each tick | A step that outlasts the tick fills a slow link |
| **All streams run for 100 ms, drain, and rest for as long** | Chosen: `admission/burst` |

The first four were rejected on paper. The number of streams doubles up to 16, and is halved when a step takes 50 ms longer than it does alone.
On five modelled devices, from 0.2 to 400 ms a step, repair takes 49 to 50% of the time (`TestWorkTakesHalfOfAnyDevice`). The rest is paid to the node's one budget, so other background work still shares it.

`experiments/repair` ran six nodes on three shared cores, with one virtual disk and loopback. A node's 392 MiB were deleted, and the sources' caches dropped. Each figure is for the last two thirds, in three runs.

| Variant | MiB/s |
|---|---|
| 0.5.0 | 38 to 55 |
| Bursts, with one stream | 76 to 89 |
| **Bursts, with up to 16** | 196 to 282, and 216 to 377 in another set |
| The same, with 6 syncs at once in place of 2 | 266 to 377: within the noise, and the log would wait behind more |
| The same, with no rest | 481 to 498 |
| Roofline: 16 local copies at once, synced, with no socket and no checksum | 1,350 to 1,650 |

So repair gets half of what this pipeline can do on those cores, but only about 15% of the disk. Senders and receiver shared the cores, which were two thirds busy without rests. A profile is mostly the kernel:
filling the page cache on both sides, and the socket. Direct I/O would be the next step. At 200 MiB/s, 2 TB take 2.6 hours.

When a node dies, five others rebuild its 392 MiB in 1.7 to 2.0 s, against 3.7 to 6.4 s. They share one disk here, so the gain from many machines was not measured.

Beside 10 dashboards a second, with repairs repeated for 20 s on a crowded host, the dashboards' p99 was 213 to 579 ms, against 211 to 290. None failed.

The taker alone sets the pace. A source with many more takers than there are sources can have a full link, though each taker then falls to one stream.

## The fewest copies first

Each pull carries its file's number of copies, and the taker starts the lowest first, whichever group it is from.

That was not enough. The first test passed only because all its slices had one copy, which a surviving mutant showed. With a real mix, up to 261 of 266 safer slices came first:

| Cause | Change | Worst share that came too soon |
|---|---|---|
| A group whose first audit failed waited for all files of all others, and a new leader did not know of the other missing copies | A restore goes in spells, from 2 s and doubling, each with fresh inventories | 98% to 57% |
| One group asked for 8 files, so others filled the other 8 streams | It asks for 20 | 57% to 18% |

Spells double without limit, so that files which cannot be fetched never starve the others.

## A reboot

Replicas still move after 30 s, since they are small and a group stops at its next loss. Slices wait 15 minutes more. `Layout.Wanted` has the whole rule.

- Treating the node as alive would have named it as a holder of new slices, and two such nodes would stop a seal. So new slices get a stand-in for just that node.
- A slice that is down to one copy does not wait.
- At first the control leader kept the time. Its restart began the wait anew, so each control voter now keeps it.

The price is 15 minutes more with two copies after a real loss. `admin drain` ends the wait.

## How it works in 0.7.0

### What repair does at each event

| Event | What happens |
|---|---|
| A read or the scrub finds damage | The read goes to another copy, and the slice is fetched again. The disk is now suspect, so the node reads all its other slices too, and is not ready until it has |
| A node is gone, draining or new | Leaders have slices copied to their new holders, many at once, and log the move. Each new holder first pulls those with the fewest copies, from all their holders. It keeps its copy while the entry is on its way. A span's slices that leave all their holders are logged in one entry, unless they are short of copies |
| A slice with no other holder is missing | The group's list may be old. So the node keeps the unknown files that may have replaced the slice, and adds `.unknown` to the name of one whose ID is used again |
| A drained node is to be removed | Each group's leader waits for its [open jobs](../docs/internals/copies.md#the-files-of-open-jobs). It then asks the node and the holders about its slices, and the holders read their copies |
