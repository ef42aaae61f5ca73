# Upkeep that can run for years
Status: current, but for its jobs that outlast elections, which are replaced by [merges-in-pieces](merges-in-pieces.md). [building-tiers](building-tiers.md) has later costs of tiers.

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

So a restart of the leader or of the merging holder still started that merge again. [Merges in pieces](merges-in-pieces.md) have since replaced such jobs.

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

## The hour again

One run of `4e2b223`, on 4 virtual machines of 4 cores (AMD EPYC, shared hosts) with `--memory 1800MiB`, 8 groups, windows of 10 minutes and retention of 25. Six windows closed, and points expired for the last 35 minutes.
One more machine posted for 10,000 `mixed` turbines: 600,000 series and 750,000 points a second. Another opened 17.5 dashboards a second, 3% of them over 40 minutes, so as to cross the cut-off. No fault was made.

```sh
shardline bench --url $NODES --fleet mixed --devices 10000 --traffic posts --history 0 --warm-up 20s --duration 1m --windows 60 --rate 0
# The viewers' machine, in place of --rate 0:
#   --part 0/10000 --rate 17.5 --class 5m:97 --class 5mx200:3 --class 40m:3 --checks 3 --check-series 3
```

| Minutes | 1-10 | 11-20 | 21-30 | 31-40 | 41-50 | 51-60 |
|---|---|---|---|---|---|---|
| Memory of all nodes at most, GB (not mapped files) | 5.45 | 5.97 | 5.86 | 5.79 | 6.01 | 5.95 |
| Runs for each series | up to 4.0 | 3.0 to 6.1 | 4.1 to 7.2 | 4.1 to 7.4 | 4.4 to 7.5 | 4.4 to 7.3 |
| Unsealed points at most, millions | 67 | 62 | 53 | 59 | 55 | 59 |
| Points merged for each one stored | 0.45 | 1.00 | 1.00 | 1.03 | 1.00 | 1.02 |
| Disks, GB | up to 5.6 | 5.7 to 10.1 | 10.1 to 13.9 | 12.4 to 17.0 | 12.4 to 16.9 | 12.1 to 16.2 |
| Cores of all nodes | 2.27 | 2.14 | 2.02 | 2.24 | 2.21 | 2.37 |
| Time that the hosts took, % | 3.4 | 1.4 | 1.4 | 2.5 | 2.7 | 6.6 |
| Writes over 100 ms at the node, % | 2.5 | 1.2 | 1.6 | 2.6 | 2.0 | 3.9 |
| Writes over 250 ms at the node, % | 0.17 | 0.01 | 0.07 | 0.08 | 0.04 | 0.11 |
| Write p99 at the sender, best and worst minute, ms | 393 to 540 | 392 to 1770 | 417 to 2937 | 434 to 2872 | 398 to 4859 | 262 to 651 |
| Slowest write, ms | 689 | 2289 | 3894 | 3810 | 6004 | 845 |
| Dashboard p99, ms | 37 | 36 | 42 | 54 | 43 | 54 |
| Slowest dashboard, ms | 175 | 210 | 301 | 213 | 160 | 198 |

Memory, runs, unsealed points and disks were read once a minute.

- **No request failed, and the nodes sent no 5xx,** in 9.1 million writes and 63,000 dashboards. So the earlier 2% did not come back, but this run cannot say which change removed them.
- **All 3,230 checked series were exact,** and 272 of them reached back past the cut-off. That supports the cut-off as the cause of the two short series, whose data is gone.
- **Compaction had no backlog.** Each closed window was merged within 3 minutes, and ten minutes merged as many points as they stored.
- **Disks level from minute 30, but as a saw** whose peak is 1.4 times its trough. A merged window stays until nearly all of it has expired, and a closing one is there twice.

What did not level off, or fell short:

- **The write p99 at the sender misses 300 ms throughout:** about 470 ms in the median minute, with no trend. The nodes' handlers took over 250 ms for under 0.2% of writes, and never 1 s. So most of that wait came before them, in the one machine that sent 2,500 posts on a tick, its tunnel, or the nodes' sockets. We did not separate these.
- **In minutes 17, 27, 33 and 42 the slowest write took 2.3 to 6 s,** which neither the nodes nor the dashboards saw. Those times and waits grow in steps of about a quarter, as does the list of all writes that `bench` keeps and copies under a lock. That is the likely cause, though the step due in minute 52 showed nothing. It is not mended.
- Waits and cores were highest in the last ten minutes, when the hosts also took the most time. Minutes 41 to 50 were like 1 to 10 in both respects, so we think it was the hosts. One run cannot prove it.
- Memory's peak was flat from minute 11, but its low point rose from 5.2 to 5.7 GB, towards the heaps' limit. Collections did not become more frequent (160 in ten minutes, then 155), so we doubt that it is a leak.
- Four groups held an election as the first window closed, and in minute 41 some leaders were briefly silent. The build was older than `c121aec`, which ended such pauses in bulk loads.
- A window of 10 minutes builds no tiers and has no long merge. Those costs are only in the model above.
- `bench` took minutes to sum up 9 million writes, because it looks for each request's window once for each window.
