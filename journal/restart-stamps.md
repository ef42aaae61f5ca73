# A start reads only the slices that can have changed

Stands.

## The problem

A start read and synced every slice before the node was ready. That took 2.5 to 4.8 s for each GB beside dashboards, so a rolling restart of 100 nodes of 2 TB
would take 6 to 11 days. The read was there for a reason: [nodes were once ready over damaged files](bugs/known_k2_ready_over_damage.md), and three such restarts in turn lost all copies.

## Options

| Option | Finds | Misses, or costs |
|---|---|---|
| Read everything | All damage | Time in proportion to the disk |
| Names, sizes and the newest files | Files that are cut short or gone | A file that is overwritten in place, which is the old bug |
| Files changed since a saved time | Writes while the node was stopped | Writes while it ran, before that time was saved. It also trusts the clock |
| A stamp of size and mtime | Nearly all writes | `cp -p` and `rsync -t`, whose copies may be bad, and are not synced |
| **A stamp of size, mtime and ctime** | Every write through the file system | Rot below it. A `chown -R` has all files read again |

Only the first and the last were built. The stamp is one hash of 8 bytes, so the list for 100,000 slices has 800 kB. It is rewritten whole, at most every 5 s.
It needs no checksum, since a wrong stamp matches no file. Losing it costs one full read, as does the first start after an upgrade from 0.5.0.

Three details were not obvious:

- **Hard links change ctime.** A split gives every file a second name and later removes the first, which would have spoiled all stamps. The store now takes the new times
  from an open descriptor, but only if the stamp was right just before.
- **A stamp must be withdrawn.** Rot leaves it intact, so a restart would forget damage that the scrub had found. A finding therefore saves the list at once.
- **A stamp is no ground to drop another copy.** A drop or a removal still has the holders read theirs.

When a trusted copy turns out damaged, the node still reads all others and is not ready meanwhile. That is rare, and a disk that has lied once deserves it.

## The scrub

It had a fixed 8 MiB/s and rested for four times as long as a pass took: 14 days for 2 TB, and 140 for 20 TB. Restarts no longer find rot, so a pass now aims at half a week,
and the next begins a week after it at the latest. It already went on from a saved place after a restart.

## Results

`experiments/repair`, on three shared cores of an AMD EPYC with a virtual disk. The slices' pages were dropped from the cache, but their inodes were not.

| A clean restart, three runs each | 0.5.0 | Now |
|---|---|---|
| 105 slices of 392 MiB: bytes read | 393 MiB | under 1 MiB |
| The same: until ready | 0.37 to 0.47 s | 0.14 to 0.24 s |
| 100,800 tiny slices: until ready | not run | 0.91 to 0.98 s |

With cold inodes, 100,000 files are about 25 MB of inode tables, which 32 threads read. That was not measured.
