# Journal

Each file records one design decision: the problem, the options with their numbers, the choice, and what we got wrong. The line under its title says whether the decision still stands.
Its figures are from the day of the decision, often on a busy machine. Today's figures are in [performance.md](../docs/performance.md), and [runs/](#runs) has the logs of earlier measurements.
[bugs/](bugs/README.md) has a file for each bug, with its state.

## The ten that matter most

1. [sampling-proof](sampling-proof.md). Each pick is proved on the node that has the points. Proving it at the gateway from M4 summaries would gather nearly every raw point.
2. [unknown-anchor](unknown-anchor.md). Each LTTB pick depends on the one before, yet the parts of a series are sampled on different nodes. The gateway relays or guesses the missing pick, and checks it.
3. [pyramid-summaries](pyramid-summaries.md). Summaries keep convex hulls and not boxes, so a long chart rules out most points without reading them.
4. [sieves](sieves.md). A second summary keeps only the points that can ever be picked, so a long chart from disk takes few reads.
5. [grid-levels](grid-levels.md). On a grid that is fixed to the epoch, the picks are stored in advance, and a chart costs its pixels.
6. [snapshots](snapshots.md). A snapshot is one log index for each group, agreed through one Raft group. No answer depends on a clock.
7. [restart-rule](restart-rule.md). A replica that starts learns from its peers what it may have promised, so an old or empty disk loses no write.
8. [storage-layout](storage-layout.md). History lies in immutable files of up to a week, which spread over all nodes.
9. [one-rule](one-rule.md). One rule admits queries and writes, refuses the excess early, and spares the clients who ask for little.
10. [simulation](simulation.md). Real nodes run under one seed, so a fault that shows once in 20,000 runs can be repeated.

## Sampling

| Entry | Decision |
|---|---|
| [sampling-proof](sampling-proof.md) | Prove each pick beside the points; proving at the gateway from M4 gathers nearly everything |
| [pyramid-summaries](pyramid-summaries.md) | Pyramid nodes keep hulls, not boxes, and edge leaves stay closed |
| [ties](ties.md) | Settle near ties exactly, without big integers in the usual case |
| [search-tuning](search-tuning.md) | What made the 90-day search cheaper, and what did not |
| [sieves](sieves.md) | A summary that answers a long chart without its leaves |
| [building-tiers](building-tiers.md) | Building tiers in half the time |
| [links-and-arcs](links-and-arcs.md) | Steps, clamps and smooth curves in the sieve, and why not a tube |
| [classic-costs](classic-costs.md) | What a dashboard off the grid still costs, and what serves smooth signals |
| [cost-of-a-bucket](cost-of-a-bucket.md) | Proofs inside the chain of guesses, reads that share a wait, polynomials and ramps, and what is left |
| [grid-levels](grid-levels.md) | Store each step's picks in advance, in side files at the home replicas |
| [warm-charts](warm-charts.md) | The processor's time for a chart whose bytes are in memory |
| [warm-decoding](warm-decoding.md) | Compare and sum 32-bit fields, and what still costs more than in 0.2.0 |
| [skimming](skimming.md) | Search small buckets in float32 estimates, with a proved margin |
| [avx512-twins](avx512-twins.md) | Which loops keep an AVX-512 twin |
| [same-bits-on-arm64](same-bits-on-arm64.md) | Forbid fused multiply-add where results must be the same bits |
| [unknown-anchor](unknown-anchor.md) | Relay for few pieces, guess and check for many |
| [shortened-sums](shortened-sums.md) | Long sums travel shortened, and the picks that use them are proved |
| [sharing-work](sharing-work.md) | No result cache |
| [refreshes](refreshes.md) | The client names a few of its picks, and gets only what changed |
| [aggregates](aggregates.md) | Exact aggregates and last values from the same pyramid |
| [tallies](tallies.md) | A fleet's sparse points are added into their windows in place |
| [folds](folds.md) | One mergeable summary for fleet totals, ranks, integrals and conditions |
| [totals-by-labels](totals-by-labels.md) | Merged totals go by the labels that name devices, and lines are cut by a rule |
| [kept-lines](kept-lines.md) | Keep the grid's lines, and borrow young runs |
| [scans](scans.md) | Formulas, held values and bins |
| [one-engine](one-engine.md) | Every aggregate as a fold; a fleet's median and a counter's energy |
| [short-sketches](short-sketches.md) | Survey and walk in one round, by the hulls of a piece's last two buckets |
| [long-plans](long-plans.md) | Bill a chart by its pieces, and let small pieces send their hulls |
| [planning-again](planning-again.md) | A seal or a move costs a chart only the series that it overtakes |
| [held-values](held-values.md) | A field's other kind ends its value, and a stored hold limits it |
| [derived-values](derived-values.md) | A derived value depends only on the values that hold, and the snapshot's version decides |

## Storage

| Entry | Decision |
|---|---|
| [storage-layout](storage-layout.md) | Weekly windows, tiered compaction, and copies that are pulled |
| [upkeep](upkeep.md) | Seals, merges and tiers that hold up no write, over a week and not just an hour |
| [merges-in-pieces](merges-in-pieces.md) | One scheduler of upkeep, and long merges that commit in pieces |
| [merges-by-the-clock](merges-by-the-clock.md) | Periods in place of a bound on runs, and files that end at round series |
| [building-slices](building-slices.md) | What a live week's CPU goes into, and hulls by peeling |
| [merges-on-each-holder](merges-on-each-holder.md) | Holders merge their own copies and compare checksums, but tiers are sent |
| [giving-way-to-bursts](giving-way-to-bursts.md) | Seals, merges and repairs pause while queries queue |
| [slice-encoding](slice-encoding.md) | Packed leaves with checksums, decoded by vector loops |
| [shared-clocks](shared-clocks.md) | Store a device's times once |
| [higher-differences](higher-differences.md) | Differences of higher order for calculated values |
| [grouped-columns](grouped-columns.md) | A width for each 16 fields, stepwise where smaller |
| [own-cache](own-cache.md) | Direct reads into a cache that prefers summaries, in place of mapped files |
| [busy-cores-and-idle-disks](busy-cores-and-idle-disks.md) | More reads in flight while their ends are seen late, and where a cold dashboard's CPU goes |
| [head-layout](head-layout.md) | Unsealed points are columns with shared times |
| [snapshots](snapshots.md) | A token is the cut itself, and a seal remembers when its points arrived |
| [pins](pins.md) | A long reader pins one index by lease, and not the floor |
| [group-clock](group-clock.md) | Waits are counted by a clock in the group's log |
| [corrections](corrections.md) | A correction is one entry, and a rename is a copy and a conditional erasure |
| [tombstones](tombstones.md) | A run with a hole is several clipped runs |
| [delete-ids](delete-ids.md) | One group owns a delete's ID, and what groups remember of deletes is bounded |
| [index-memory](index-memory.md) | The leader logs a limit on series, from the smallest member's memory |
| [manifests](manifests.md) | Old runs lie in files, and holders keep a copy of the state for heirs |
| [series-types](series-types.md) | A mark after a name states a type, and the design of text |
| [closed-times](closed-times.md) | Expired times stay closed, and a sender is told to wait |
| [outbox](outbox.md) | A node sends again the writes whose senders have left |
| [disk-reserve](disk-reserve.md) | Each disk keeps the room that it needs to recover |
| [almanacs](almanacs.md) | Levels that span a season |
| [levels-kept-once](levels-kept-once.md) | Keep each level once |
| [standby](standby.md) | A second site that follows backups |
| [offloading](offloading.md) | Offloading windows to an object store |
| [put-off-tasks](put-off-tasks.md) | Put a task off, and send its reads with the others' |
| [fewer-guesses](fewer-guesses.md) | Other designs for the cold classic chart, none of which was kept |
| [preloading](preloading.md) | Preload a call's offloaded slices |
| [reading-a-store](reading-a-store.md) | A store is a disk with a higher price |
| [spared-values](spared-values.md) | A value outlasts its point's expiry, and is logged before the purge |
| [lost-spans](lost-spans.md) | Each series records where it has lost points, and that keeps older values from holding |
| [stale-markers](stale-markers.md) | A field's stale markers are a third, hidden series |

## Writes

| Entry | Decision |
|---|---|
| [write-path](write-path.md) | Our own parser, one call for each leader, and what did not pay |
| [full-ingest](full-ingest.md) | Log series' IDs, checkpoint after seals, and keep bursts of upkeep apart |
| [posts](posts.md) | Small buffered writes share a tick of one clock |
| [pacing](pacing.md) | The tick is as short as the busiest node has cores for |
| [tick-for-batches](tick-for-batches.md) | The tick stays long while most posts are batches |
| [short-tick-beside-queries](short-tick-beside-queries.md) | A busy cluster keeps a tick of 24 ms, with one sync and one cut for each |
| [one-loop](one-loop.md) | One loop for a node's rounds would still cost 5 to 9 ms a round. Not built |
| [reused-segments](reused-segments.md) | The log writes over its old segments, with a key in each checksum |
| [checkpoints-after-seals](checkpoints-after-seals.md) | Heads count eight times, so a checkpoint follows a seal |
| [frozen-states](frozen-states.md) | Checkpoints, audits and tables of runs are made beside the log |
| [sorting-by-counting](sorting-by-counting.md) | From a request's text to its parts, without linked lists |
| [collectors](collectors.md) | Ask for each head ahead of its point, and read a part once |
| [backfill-checks](backfill-checks.md) | Rule out absent times before reading files |
| [backfill](backfill.md) | A short tick for small writes that are behind, and no side files for passing slices |
| [line](line.md) | One line for writes, and the tick as their unit |
| [express](express.md) | Posts without net/http, read in rounds |
| [cost-of-writes](cost-of-writes.md) | What is left of a write's cost and wait |
| [million-series](million-series.md) | A million live series in 4 GiB |
| [rows-of-devices](rows-of-devices.md) | Heads of device rows |
| [late-devices](late-devices.md) | A replay seals only its devices, and gives way to dashboards |
| [coded-rows](coded-rows.md) | A row has only what it differs by from a reference, unless charts would pay |
| [expected-keys](expected-keys.md) | Each key remembers the next, and a part lists its fields once |
| [posts-in-doubt](posts-in-doubt.md) | A post is dropped only for a delete that is known to follow it and to name it |

## Backups

| Entry | Decision |
|---|---|
| [backup](backup.md) | Backups copy files, and restores adopt them |
| [backup-streams](backup-streams.md) | Bound the bytes on their way, not the rate, and add streams while each stays brisk |
| [backup-prune](backup-prune.md) | A prune checks first, distrusts listings, and needs no room |
| [backup-catalogues](backup-catalogues.md) | Numbered catalogues that are only created, by one owner |
| [restore-epochs](restore-epochs.md) | Epochs fence a restore's late writes, and why the simulation missed them |
| [assumptions](assumptions.md) | What S3, its library and the kernel really promise |
| [lost-spans-travel](lost-spans-travel.md) | Restores, standbys and renames tell what is lost before any point arrives |
| [backup-scrub](backup-scrub.md) | How backups find rotten and archived files among those that they share |

## Cluster

| Entry | Decision |
|---|---|
| [log-store](log-store.md) | Segment files in Pebble's framing, not a Pebble database |
| [restart-rule](restart-rule.md) | What a replica must learn before it votes |
| [reigns](reigns.md) | A stuck group restarts from any log that holds the cut |
| [restart-stamps](restart-stamps.md) | A start reads only the slices that can have changed |
| [repair-in-bursts](repair-in-bursts.md) | Repair works for half of the time, and waits out a reboot |
| [pacing-rebuilds](pacing-rebuilds.md) | A lost zone's replicas are rebuilt in turns, and charts keep from them |
| [one-liveness](one-liveness.md) | One package judges whether a node is well |
| [hand-over](hand-over.md) | A node that is told to stop gives its leads away first |
| [take-over](take-over.md) | How a silent leader is replaced |
| [slow-syncs](slow-syncs.md) | Why a group that needs a reign is slow to come back on slow disks |
| [stalls-and-elections](stalls-and-elections.md) | Large copies stopped whole nodes, and a bulk load caused elections |
| [stuck-replicas](stuck-replicas.md) | A lock checker, a watchdog, and telling a deadlock from a stalled disk |
| [replicas-agree](replicas-agree.md) | Log retention rules parsed, and compare the replicas' states |
| [reading-the-cut](reading-the-cut.md) | Read the cut from a majority when the control leader is slow |
| [membership](membership.md) | Creating, finding and overriding a cluster |
| [stated-membership](stated-membership.md) | The seeds say where a cluster is, and whether a node is alone |
| [rolling-upgrades](rolling-upgrades.md) | One version for the cluster, and messages that may grow |
| [dropping-old-versions](dropping-old-versions.md) | Upgrades roll only from cluster version 6, and older clusters stop as a whole |
| [spans](spans.md) | Neighbouring windows share holders, and old ones merge into slices of 4, 16 or 64 |
| [life-of-levels](life-of-levels.md) | Spans replace none of the files of levels; short live runs may go without |
| [formats-of-version-7](formats-of-version-7.md) | Spans, shared clocks, merges on each holder and coded rows, designed together |
| [formats-of-version-6](formats-of-version-6.md) | The entries and fields that the fixes of 0.6.1 need |
| [formats-of-version-5](formats-of-version-5.md) | The log, manifest and placement formats, designed once for all of 0.6.0 |
| [splitting-groups](splitting-groups.md) | A cluster grows by forking its groups, one at a time |
| [placement](placement.md) | Where replicas and files go |
| [placement-at-scale](placement-at-scale.md) | Why files no longer stay in a band of 128 nodes, and the number of groups at 1,000 |
| [placement-by-weight](placement-by-weight.md) | Keep the hashes, and even out the disks by exceptions |
| [stranded-slices](stranded-slices.md) | A move keeps its copies until it is logged, and a stray copy is found again |
| [popular-series](popular-series.md) | Gateways keep copies of popular runs, and what scale-out on virtual machines can show |
| [excerpts](excerpts.md) | Why further copies that follow a farm's popularity lost to stripes |
| [helpers](helpers.md) | Why idle nodes do not sample a popular farm: sending a page costs nearly as much as sampling it |
| [stripes](stripes.md) | A span's slices lie by their series in three cells, so that a burst on one farm is shared |
| [fan-out-at-scale](fan-out-at-scale.md) | Ask only the groups that may match, and what overload does to connections |
| [messages-at-scale](messages-at-scale.md) | The least calls that a dashboard needs on 1,000 small nodes, and what closed part of the gap |
| [large-clusters](large-clusters.md) | What kept 1,000 nodes down after an outage, and what still does |
| [quiet-nodes](quiet-nodes.md) | What slower pulses, fewer threads and sketches each save on 1,000 small nodes, and six designs that did not pay |
| [transport](transport.md) | Our own frames, after measuring three libraries |
| [shared-connections](shared-connections.md) | One connection for all calls to a node, so that giving up costs no handshake |
| [slow-links-and-nodes](slow-links-and-nodes.md) | Send lost packets again after 50 ms; shun a node whose answers are held up far longer than the others' |
| [slow-machines](slow-machines.md) | Choose copies by measured speed, and hedge by the usual time of calls of a size |
| [libraries](libraries.md) | What we took, and what we wrote |
| [fewest-nodes](fewest-nodes.md) | Cover a round with the fewest nodes |
| [cells](cells.md) | Cells: placing devices by a label |
| [coming-to-rest](coming-to-rest.md) | One round takes each device to its last home |
| [fields-and-devices](fields-and-devices.md) | Holds, units and the labels of devices lie in the topology, with a revision in each token |
| [rebuilds-and-indexes](rebuilds-and-indexes.md) | Hold a rebuild back where it would overfill an index |
| [catching-up](catching-up.md) | Read the log outside a replica's lock, so that catching up holds up no message |

## Load and memory

| Entry | Decision |
|---|---|
| [debt](debt.md) | Refuse queries by the debt of work, not by the wait |
| [refusing-few](refusing-few.md) | Refuse a query only for the work that is before it |
| [deadlines](deadlines.md) | Turns by deadline, and what a burst waits for |
| [one-rule](one-rule.md) | Refuse by a deadline, keep the queue short, and spare modest clients |
| [usual-rate](usual-rate.md) | A gateway's usual writes pass its limit, since a slow cluster is not always an overloaded one |
| [never-collapse](never-collapse.md) | The loops in which load made each request dearer |
| [wide-dashboards](wide-dashboards.md) | 200 series of 90 days on 48 machines: judge a round by most of its calls |
| [overload-on-small-nodes](overload-on-small-nodes.md) | File sizes and encoders that respect 512 MiB and 2 cores |
| [background-budget](background-budget.md) | One budget for background work |
| [who-is-asking](who-is-asking.md) | Show who is asking, and retry refusals on a budget |
| [memory-limit](memory-limit.md) | A brake where Go's limit gives way, and a share for all that is live |
| [garbage-collection](garbage-collection.md) | Pace the collector by the rate of allocation |
| [short-charts-at-the-peak](short-charts-at-the-peak.md) | Why a short chart waited at the peak |

## Interfaces

| Entry | Decision |
|---|---|
| [final-results](final-results.md) | A result is final by the record of lost spans, and all others follow their points |
| [sent-results](sent-results.md) | A result that others bring is sent, and no rule erases it until its window has had points |
| [open-alerts](open-alerts.md) | A lack of evidence closes no alert |
| [rules](rules.md) | Alerts and statistics follow marks in the log, and a screen spares quiet devices their queries |
| [failing-by-series](failing-by-series.md) | What a rule fails on stays marked and is named, and nothing else waits for it |
| [rights-of-rules](rights-of-rules.md) | Rules claim their series, episodes hide behind fields and scopes, and results leave room to senders |
| [answers-on-the-wire](answers-on-the-wire.md) | Fast JSON, Arrow, and when to compress |
| [compact-answers](compact-answers.md) | Fixed-width fields in blocks, cheaper than the bytes that they save |
| [short-charts](short-charts.md) | Raw calls on sockets, reused plans, and a walk that waits for no pick |
| [client-failover](client-failover.md) | How the client leaves a paused node |
| [import-reads-twice](import-reads-twice.md) | Import settles a file's ambiguities before it writes |
| [import-layouts](import-layouts.md) | Find the data, then the headings, then which columns say when |
| [import-refuses](import-refuses.md) | A reader of our own for workbooks, and refusals in place of guesses |
| [import-mapping](import-mapping.md) | Import acts on a stated mapping, which guessing only drafts |
| [pages-and-tables](pages-and-tables.md) | A page is the same request with one more selector |
| [a-manual-by-task](a-manual-by-task.md) | A page for each task, whose commands a test runs |
| [export-format](export-format.md) | An Arrow stream in a Zstandard frame |
| [export-replan](export-replan.md) | An export plans anew when its data has moved |
| [influxql-subset](influxql-subset.md) | What InfluxQL means here |
| [influxql-faults](influxql-faults.md) | InfluxQL's wrong answers, and a request that waited for itself |
| [sql-engine](sql-engine.md) | A parser and an evaluator of our own, and the design of `shardline sql` |
| [sql-evaluator](sql-evaluator.md) | How SQL is run and compared with PostgreSQL, and what a row costs |
| [sql-server](sql-server.md) | A schema by shapes, rows from exports, and what real clients needed |
| [sql-pushdown](sql-pushdown.md) | What SQL hands to the cluster, and its speed beside DuckDB |
| [sql-limits](sql-limits.md) | Holding SQL to its memory and its timeout |
| [page-times-and-drawing](page-times-and-drawing.md) | How the page reads and draws 200 series |
| [page-on-the-grid](page-on-the-grid.md) | How the page clips the grid's answers and holds still |
| [registry](registry.md) | Where tokens, boards and the trail are kept, and how a scope applies |
| [boards-on-the-page](boards-on-the-page.md) | Boards on the page |
| [states-on-the-page](states-on-the-page.md) | Timelines that hide no state; formulas, curves and bands; a simulated demo |
| [holds-on-the-page](holds-on-the-page.md) | The page takes a stored hold, or asks for one |
| [import-asks](import-asks.md) | Import asks with one command, and takes names and zones by rules |
| [rename-checks](rename-checks.md) | A rename goes by logged cut-offs, records itself, and changes no held value |

## Testing and measuring

| Entry | Decision |
|---|---|
| [simulation](simulation.md) | Real nodes under one seed |
| [loosened-tests](loosened-tests.md) | Which changed fault tests were weaker, and what was restored |
| [history-check](history-check.md) | A purpose-built checker, held to Porcupine |
| [rules-in-the-history-check](rules-in-the-history-check.md) | The history check judges rules at the end, by one snapshot |
| [checking-overload-and-disks](checking-overload-and-disks.md) | Real file systems that fail, and floods on a cluster of their own |
| [separate-machines](separate-machines.md) | Skewed clocks, cold gateways and full links, which one machine had hidden |
| [where-the-time-goes](where-the-time-goes.md) | The main job at full size, beside the hardware's limits, and what gives first |
| [scale-out-0.4.0](scale-out-0.4.0.md) | From 6 to 174 machines on data that gateways cannot keep, and the network's share of the loss |
| [large-fleet](large-fleet.md) | What 23 trillion points would take, and what would break first |
| [synthetic-fleet](synthetic-fleet.md) | A fleet that is a function of time |
| [load-generator](load-generator.md) | Open-loop load that checks its answers |
| [quick-ci](quick-ci.md) | CI's targets run side by side, and tests on real clocks get cores of their own |

## Runs

| Entry | What was run |
|---|---|
| [release-0.8.0](runs/release-0.8.0.md) | The closing checks of release 0.8.0, and leads that are left |
| [limits-0.8.0](runs/limits-0.8.0.md) | The main job, scripts, history checks, upgrades and a soak, beside the later fixes of release 0.8.0 |
| [fixes-0.8.0](runs/fixes-0.8.0.md) | The scripts, history checks and suspicions beside the first fixes of release 0.8.0, and what those cost |
| [release-0.7.0](runs/release-0.7.0.md) | The soak, upgrades, scripts, README and mutants of release 0.7.0, with the runs that failed |
| [formats-0.7.0](runs/formats-0.7.0.md) | A live week, posts and backfills with the formats of version 7, beside 0.6.1 |
| [writes-0.7.0](runs/writes-0.7.0.md) | Collectors, remote write, Arrow, backfills and memory beside 0.6.1, and one node beside VictoriaMetrics |
| [reads-0.7.0](runs/reads-0.7.0.md) | What a dashboard costs beside 0.6.1, from disk and warm |
| [sql-beside-changes](runs/sql-beside-changes.md) | SQL while points are moved, offloaded and restored, and in an upgrade |
| [faults-0.7.0](runs/faults-0.7.0.md) | The project's check on release 0.7.0: power loss, every fault and the overloads |
| [fixes-0.7.0](runs/fixes-0.7.0.md) | The scripts of known bugs after the fixes of 0.7.0, and what those fixes cost |
| [history-check-0.7.0](runs/history-check-0.7.0.md) | The independent checker's runs, its extensions, and what it did not check |
| [new-seeds-0.7.0](runs/new-seeds-0.7.0.md) | The fault tests on 30 new seeds each, and two faults of tests |
| [closing-checks-0.6.1](runs/closing-checks-0.6.1.md) | Every run of the closing checks of release 0.6.1 |
| [release-0.6.1](runs/release-0.6.1.md) | What the fixes of 0.6.1 cost, their checks, and leads that are left |
| [suspicions-0.6.1](runs/suspicions-0.6.1.md) | Each fault that was suspected in 0.6.0 or its fixes, and whether it showed |
| [mutants-0.6.1](runs/mutants-0.6.1.md) | A third of the mutants, and why each survivor lived |
| [new-seeds-0.6.1](runs/new-seeds-0.6.1.md) | The simulated fault tests on new seeds, and what each failure was |
| [figures-0.7.0](runs/figures-0.7.0.md) | Every run behind the figures of release 0.7.0, beside 0.6.1 and other systems |
| [figures-0.6.0](runs/figures-0.6.0.md) | Every run behind the figures of release 0.6.0, beside 0.5.0, ClickHouse and VictoriaMetrics |
| [next-target](runs/next-target.md) | Ten million series on eighteen machines |
| [whole-job-0.6.0](runs/whole-job-0.6.0.md) | The peak load on eight machines, run by run |
| [release-0.6.0](runs/release-0.6.0.md) | The checks while the losses and recovery were mended, and leads that are left |
| [release-0.5.0](runs/release-0.5.0.md) | The main job beside release 0.4.0, and the checks of the fixes |
| [overload](runs/overload.md) | Floods from memory, from disk and on 1,000 nodes, before release 0.4.0 |
| [warm-builds](runs/warm-builds.md) | Warm dashboards of several builds beside release 0.3.0 |
| [grid-checks](runs/grid-checks.md) | The grid held to raw points on a live cluster, under pauses, deletes and retention |
| [growth-0.4.0](runs/growth-0.4.0.md) | Growing to 100 nodes, 90,000 slices on a node, and the whole job across a window's close |
| [figures-0.4.0](runs/figures-0.4.0.md) | The figures of release 0.4.0, the runs that did not count, and a test that failed by chance |
| [promises-0.4.0](runs/promises-0.4.0.md) | Each promise of release 0.4.0, how it was checked, and the nine faults that this found |
| [figures-0.3.0](runs/figures-0.3.0.md) | Release 0.3.0 from disk, against ClickHouse and VictoriaMetrics, and under faults |
| [promises-0.3.0](runs/promises-0.3.0.md) | Every run of the checks on release 0.3.0, and the rules that some broke |
| [figures-before-0.3.0](runs/figures-before-0.3.0.md) | The runs that steered release 0.3.0, up to 48 machines and 1,000 nodes |
| [promises-0.2.0](runs/promises-0.2.0.md) | The history check and its overloads, on release 0.2.0 |
| [figures-0.2.0](runs/figures-0.2.0.md) | Release 0.2.0 on one machine, against ClickHouse and the baseline |
| [ingest-0.2.0](runs/ingest-0.2.0.md) | Release 0.2.0 against VictoriaMetrics; backfill, bulk loading and floods |
| [scaling-0.2.0](runs/scaling-0.2.0.md) | Release 0.2.0 with up to 1,000 nodes on 50 machines |

## Replaced or removed

| Entry | What it had decided |
|---|---|
| [cold-reads](cold-reads.md) | Keep the mapping, and ask for pages before touching them |
| [one-load-control](one-load-control.md) | Admit work by its cost, and refuse it by its predicted wait |
| [dock](dock.md) | Connections that post now and then leave `net/http`, and are read in rounds |
| [giving-way](giving-way.md) | Where nodes share cores, excess work rests, so that other clients stay under 1 s |
| [hedging-and-admission](hedging-and-admission.md) | Tell a paused node from a busy one by a ping, and queue fairly |
| [overload-control](overload-control.md) | A window for each class, sized by queueing, and spare threads for writes |
| [write-overload](write-overload.md) | The gateway lets in what the cluster stores in 0.6 s |
| [removal-asks-disks](removal-asks-disks.md) | A removal asks the disks |
| [drawn-at-home](drawn-at-home.md) | Draw a line of the grid at its replica |
| [m4-in-parts](m4-in-parts.md) | Send stored pages as parts of an m4 line |
| [price-of-levels](price-of-levels.md) | Keep the rule for which runs get levels |
| [scouts-start-early](scouts-start-early.md) | A scout fetches its lists as it starts |
| [cost-of-a-post](cost-of-a-post.md) | What a post still costs, and what the levels add |
| [hubs](hubs.md) | Shuffled requests of all devices, on 1,000 nodes |
| [reading-once](reading-once.md) | Read each summary once, and spread the reads |
| [warm-regression](warm-regression.md) | Why a warm classic dashboard costs more than in 0.3.0 |
| [warm-causes](warm-causes.md) | What made it dearer, found by running builds side by side, and what each cure gained |
| [series-that-take-turns](series-that-take-turns.md) | A group's lines are added up only if its points show separate devices |
| [earlier-releases](earlier-releases.md) | The full notes of releases 0.1.0 to 0.6.1, with the steps for rolling between them |
