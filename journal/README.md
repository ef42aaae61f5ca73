# Journal

One file for each design decision: the problem, the options with their numbers, the choice, and what we got wrong. The
figures are from the day of each decision, often on a busy machine. Current ones are in [performance.md](../docs/performance.md).

| Sampling | Decision |
|---|---|
| [sampling-proof](sampling-proof.md) | Prove each pick beside the points; proving at the gateway from M4 gathers nearly everything |
| [pyramid-summaries](pyramid-summaries.md) | Pyramid nodes keep hulls, not boxes, and edge leaves stay closed |
| [ties](ties.md) | Settle near ties exactly, without big integers in the usual case |
| [search-tuning](search-tuning.md) | What made the 90-day search cheaper, and what did not |
| [sieves](sieves.md) | A summary that answers a long chart without its leaves |
| [warm-charts](warm-charts.md) | The processor's time for a chart whose bytes are in memory |
| [warm-decoding](warm-decoding.md) | Compare and sum 32-bit fields, and what still costs more than in 0.2.0 |
| [skimming](skimming.md) | Search small buckets in float32 estimates, with a proved margin |
| [unknown-anchor](unknown-anchor.md) | Relay for few pieces, guess and check for many |
| [shortened-sums](shortened-sums.md) | Long sums travel shortened, and the picks that use them are proved |
| [sharing-work](sharing-work.md) | No result cache |
| [refreshes](refreshes.md) | The client names a few of its picks, and gets only what changed |
| [aggregates](aggregates.md) | Exact aggregates and last values from the same pyramid |

| Storage | Decision |
|---|---|
| [storage-layout](storage-layout.md) | Weekly windows, tiered compaction, and copies that are pulled |
| [upkeep](upkeep.md) | Seals, merges and tiers that hold up no write, over a week and not just an hour |
| [slice-encoding](slice-encoding.md) | Packed leaves with checksums, decoded by vector loops |
| [grouped-columns](grouped-columns.md) | A width for each 16 fields, stepwise where smaller |
| [cold-reads](cold-reads.md) | Keep the mapping, and ask for pages before touching them |
| [head-layout](head-layout.md) | Unsealed points are columns with shared times |
| [snapshots](snapshots.md) | A token is the cut itself, and a seal remembers when its points arrived |
| [pins](pins.md) | A long reader pins one index by lease, and not the floor |
| [tombstones](tombstones.md) | A run with a hole is several clipped runs |
| [disk-reserve](disk-reserve.md) | Each disk keeps the room that it needs to recover |
| [backup](backup.md) | Backups copy files, and restores adopt them |
| [backup-streams](backup-streams.md) | Bound the bytes on their way, not the rate, and add streams while each stays brisk |
| [write-path](write-path.md) | Our own parser, one call for each leader, and what did not pay |
| [full-ingest](full-ingest.md) | Log series' IDs, checkpoint after seals, and keep bursts of upkeep apart |
| [posts](posts.md) | Small buffered writes share a tick of one clock |
| [dock](dock.md) | Connections that post now and then leave `net/http`, and are read in rounds |
| [collectors](collectors.md) | Ask for each head ahead of its point, and read a part once |
| [index-memory](index-memory.md) | The leader logs a limit on series, from the smallest member's memory |
| [write-overload](write-overload.md) | The gateway lets in what the cluster stores in 0.6 s |
| [backfill-checks](backfill-checks.md) | Rule out absent times before reading files |

| Cluster | Decision |
|---|---|
| [log-store](log-store.md) | Segment files in Pebble's framing, not a Pebble database |
| [restart-rule](restart-rule.md) | What a replica must learn before it votes |
| [take-over](take-over.md) | How a silent leader is replaced |
| [reading-the-cut](reading-the-cut.md) | Read the cut from a majority when the control leader is slow |
| [membership](membership.md) | Creating, finding and overriding a cluster |
| [rolling-upgrades](rolling-upgrades.md) | One version for the cluster, and messages that may grow |
| [placement](placement.md) | Where replicas and files go |
| [placement-at-scale](placement-at-scale.md) | Why files no longer stay in a band of 128 nodes, and the number of groups at 1,000 |
| [placement-by-weight](placement-by-weight.md) | Keep the hashes, and even out the disks by exceptions |
| [popular-series](popular-series.md) | Gateways keep copies of popular runs, and what scale-out on virtual machines can show |
| [wide-dashboards](wide-dashboards.md) | 200 series of 90 days on 48 machines: judge a round by most of its calls |
| [fan-out-at-scale](fan-out-at-scale.md) | Ask only the groups that may match, and what overload does to connections |
| [transport](transport.md) | Our own frames, after measuring three libraries |
| [shared-connections](shared-connections.md) | One connection for all calls to a node, so that giving up costs no handshake |
| [slow-links-and-nodes](slow-links-and-nodes.md) | Send lost packets again after 50 ms; shun a node whose answers are held up far longer than the others' |
| [one-load-control](one-load-control.md) | Admit work by its cost and by the queues that it meets; replaces the next two, and write-overload |
| [giving-way](giving-way.md) | Where nodes share cores, excess work rests, so that other clients stay under 1 s |
| [stalls-and-elections](stalls-and-elections.md) | Large copies stopped whole nodes, and a bulk load caused elections |
| [hedging-and-admission](hedging-and-admission.md) | Tell a paused node from a busy one by a ping, and queue fairly |
| [overload-control](overload-control.md) | A window for each class, sized by queueing, and spare threads for writes |
| [overload-on-small-nodes](overload-on-small-nodes.md) | File sizes and encoders that respect 512 MiB and 2 cores |
| [memory-limit](memory-limit.md) | A brake where Go's limit gives way, and a share for all that is live |
| [garbage-collection](garbage-collection.md) | Pace the collector by the rate of allocation |
| [libraries](libraries.md) | What we took, and what we wrote |

| Interfaces | Decision |
|---|---|
| [answers-on-the-wire](answers-on-the-wire.md) | Fast JSON, Arrow, and when to compress |
| [compact-answers](compact-answers.md) | Fixed-width fields in blocks, cheaper than the bytes that they save |
| [short-charts](short-charts.md) | Raw calls on sockets, reused plans, and a walk that waits for no pick |
| [client-failover](client-failover.md) | How the client leaves a paused node |
| [import-reads-twice](import-reads-twice.md) | Import settles a file's ambiguities before it writes |
| [import-layouts](import-layouts.md) | Find the data, then the headings, then which columns say when |
| [export-format](export-format.md) | An Arrow stream in a Zstandard frame |
| [influxql-subset](influxql-subset.md) | What InfluxQL means here |
| [page-times-and-drawing](page-times-and-drawing.md) | How the page reads and draws 200 series |

| Evidence | Decision |
|---|---|
| [simulation](simulation.md) | Real nodes under one seed |
| [history-check](history-check.md) | A purpose-built checker, held to Porcupine |
| [promises-0.3.0](promises-0.3.0.md) | Every run of the checks on this release, and the rules that some broke |
| [assumptions](assumptions.md) | What S3, its library and the kernel really promise |
| [separate-machines](separate-machines.md) | Skewed clocks, cold gateways and full links, which one machine had hidden |
| [checking-overload-and-disks](checking-overload-and-disks.md) | Real file systems that fail, and floods on a cluster of their own |
| [figures-before-0.3.0](figures-before-0.3.0.md) | The runs that steered this release, up to 48 machines and 1,000 nodes |
| [large-fleet](large-fleet.md) | What 23 trillion points would take, and what would break first |
| [synthetic-fleet](synthetic-fleet.md) | A fleet that is a function of time |
| [load-generator](load-generator.md) | Open-loop load that checks its answers |

| Release 0.2.0 | Its figures |
|---|---|
| [figures-0.2.0](figures-0.2.0.md) | One machine, against ClickHouse and the baseline; the tools |
| [ingest-0.2.0](ingest-0.2.0.md) | Against VictoriaMetrics; backfill, bulk loading and floods |
| [scaling-0.2.0](scaling-0.2.0.md) | Up to 1,000 nodes on 50 machines |
| [promises-0.2.0](promises-0.2.0.md) | The history check and its overloads |
| [backup-prune](backup-prune.md) | A prune checks first, distrusts listings, and needs no room |
| [influxql-faults](influxql-faults.md) | InfluxQL's wrong answers, and a request that waited for itself |
| [same-bits-on-arm64](same-bits-on-arm64.md) | The same bits on ARM64 |
| [background-budget](background-budget.md) | One budget for background work |
| [import-refuses](import-refuses.md) | Import: a reader of our own for workbooks, and refusals in place of guesses |
| [page-on-the-grid](page-on-the-grid.md) | The page on the grid, and the roots of its faults |
| [delete-ids](delete-ids.md) | The IDs of deletes |
| [restore-epochs](restore-epochs.md) | Fencing a restore |
| [replicas-agree](replicas-agree.md) | Keeping replicas alike, and rules that name a bucket |
| [stuck-replicas](stuck-replicas.md) | A replica that makes no progress |
| [who-is-asking](who-is-asking.md) | Show who is asking, and retry refusals on a budget |
| [export-replan](export-replan.md) | An export plans anew when its data has moved |
| [merges-in-pieces](merges-in-pieces.md) | Merges in pieces, under one scheduler |
| [grid-levels](grid-levels.md) | Stored levels for the grid |
| [splitting-groups](splitting-groups.md) | Growing by splitting groups |
| [avx512-twins](avx512-twins.md) | Which loops keep an AVX-512 twin |
| [building-tiers](building-tiers.md) | Building tiers in half the time |
| [folds](folds.md) | Folds: one mergeable cell for fleet totals, ranks, integrals and conditions |
