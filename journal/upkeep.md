# Upkeep that can run for years

## The problem

An hour of the full fleet left four doubts ([separate-machines.md](separate-machines.md)): two series that lacked their oldest points, disks that were still
filling, slow writes and 5xx answers once expiry began, and cores that rose with compaction. A bulk load had also become slower than in 0.2.0.

We used a quarter of the fleet on 4 machines of 4 cores, which gives each node and each group the full load, with windows of 10 minutes. What an hour cannot show, we worked out for a week.

## What held up the log

Seals took 2% of the cores, and a merge less for each point. But a group applies its log in one goroutine, on all replicas at once, and a waiting writer stops new readers. So a step that is
cheap on average shows whole in the p99. For a group of 75,000 series, from profiles:

| Step | Held the group for | Now |
|---|---|---|
| A `Seal` finds each head's cut, and lists when its points arrived | 250 ms, every 2 minutes | Each replica does that while the leader builds the files, 256 series at a time |
| The same entry rewrites the heads, and a checkpoint follows | 60 and 40 ms | The same |
| Planning a merge looks for expired runs | Each run of the window, after each seal, but only under retention | Files whose runs all end after every cut-off are skipped, and the lock is held for one file |
| Trimming a merge | All its series | 256 at a time |
| Dropping a merged week's 8,000 files | Quadratic: 0.4 s by arithmetic | Linear |

The plan could have been spread over the entries between `Begin` and `Seal`, with no goroutine. But a quarter of the fleet posts on one tick, and that burst would have paid for most of it.

## Tiers were the hidden cost

A run needs 4 hours of points before it gets a sieve, so no test of an hour ever built one. They took 300 ns a point, against 35 to 65 for the rest of a merge, and every merge in the newest window built them.
In a model of a week with 3,400 seals, which rewrites a point 5.3 times and once more at the close:

| Tiers in the newest window | Cost, in whole weeks of tiers, the close included | Hours without tiers, on average | Cores for the fleet, at 300 ns |
|---|---|---|---|
| In every merge | 2.9 | 3 | 2.6 |
| In layers of 12 hours | 2.5 | 10 | 2.3 |
| **In layers of a quarter of the window** | 2.1 | 22 | 1.9 |
| Only in the oldest layer | 1.9 | 27 | 1.7 |
| None | 1 | 84 | 0.9 |

A day without tiers adds about 110 KB to the 2 MB of disk time of a `scada` series over 90 days, and half a week adds 400. We kept the dashboards' side of that trade.

Tiers then became a third cheaper, with the same bytes: from 293 to 178 ns a point on `scada`, and from 300 to 229 on `mixed`. The trial charts' search and the scan for unbeaten points use AVX2.
No step is now over a tenth. Together that is about 1.3 cores for the fleet.

## A merge that might never end

A group's week is 57 billion points, so its last merge takes about 4 hours. Its job ended with its leader's term, and the holder then worked on for nothing. On machines whose hosts took up to a tenth of their time,
we saw leaders replaced twice in 20 minutes.

| Option | Verdict |
|---|---|
| Commit the merge in pieces, by series | It would also outlast restarts. But files of different layers end at different series, and a layer is known by its job. It needs remainders, a label for each layer, and a planner that copes with half-merged ones. Not built |
| **The job stays open when the leader changes** | The lead returns to the same node within seconds, and that node then logs the files. Any other leader waits 65 s and closes the job |

So a restart of the leader or of the merging holder still starts that merge again.

**That opened two ways to lose files,** which a review found and no seed had. Both came from code that took "the jobs that the leader runs" for all jobs whose files may be logged.

- A node with an emptied disk asked the leader of the moment, heard of no job, and said that it was ready. The operator could then empty the other copy, and the old leader come back and log the files. Any leader now reports the lasting jobs too.
- A drain waits only for logged files, so holders could be removed while the files waited for the lead. A lasting job now gives up if fewer than two of its holders are left.

The price of the first rule is older: a node that restarts during a long merge serves at once, but is not ready until the merge ends.

## Bulk loads

544 million points of `scada`, on 3 nodes that shared 6 busy cores. Seconds vary by half here, and CPU-seconds by a tenth.

| | CPU-s of the load | Until all tiers are there: CPU-s; s |
|---|---|---|
| 0.2.0 | 76, 71 | It has none |
| Before | 111 | 209; 150 |
| After the first three changes below | 66 | 149; 81 |

- **A fifth was regrowing buffers.** The leader reads a part's times four times, and each reading grew its buffer by quarters. It now counts the blocks first.
- **Windows got their tiers beside the load,** 5 s after it had moved on. They now wait for it to pause, for 10 minutes at most, and then an idle node uses half its cores.
- **Joining files decoded every point.** A run that loses nothing is now copied, with its tier. Its bytes are not checked on the way, so the input's whole checksum is verified, and last, as a page may be read again from the disk.

We did not build tiers in the bulk write itself. That would spare the rewrite, but a load would take over twice as long.
Nor do merges copy leaves. A leaf is 256 points from the start of its run, so only the oldest input's could be kept, which is about a third of a merge.
