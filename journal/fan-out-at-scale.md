# Fan-out at scale: which groups to ask, and what a connection costs
Status: current.

But for the last section, the runs here were on one 32-core machine that other work shared. [scaling-0.2.0.md](runs/scaling-0.2.0.md) has the set-ups.

## A selector asked every group

A device's group is a hash of all its labels, and a selector names only some. So `power{turbine="T7"}` went to all 256
groups, and on 1,000 nodes each is on nodes of its own. The cost of a dashboard grew with the cluster.

| Option | Verdict |
|---|---|
| Ask every group | Simple. The numbers are below |
| Remember which groups matched a selector | Wrong: a new device would be missing from a snapshot that holds it |
| Remember it for as long as a group's index stands still | Right, but under live writes no index does |
| **Each cut says when each group last gained a label** | A gateway keeps the groups' labels, and trusts a list only if it is at least that new |

Only the first and last were built. The list is sorted 32-bit hashes. We began with a Bloom filter in mind, but at 1% false
positives a selector of 200 turbines would pass 87% of the groups.

48 nodes, 96 groups, 40 turbines, 30 one-hour dashboards a second, one run each, with a load average near 100:

| | Requests | Nodes | p50, p99 ms | Open connections | CPU, all nodes |
|---|---|---|---|---|---|
| Ask every group | 24.6 | 21.1 | 14.2, 45.7 | 6,328 | 2.48 cores |
| Label lists | 13.7 | 12.5 | 8.9, 26.1 | 3,579 | 2.41 cores |

CPU hardly moved: the gain is in waits and connections. On 1,000 nodes, a gateway with lists used 31 nodes a dashboard,
where one without must reach 256. The simulation adds devices under faults and looks each up by its label. It passed 500
seeds, and with the freshness test removed 18 of 24 failed.

## A thousand nodes drowned in handshakes

In 0.1.0 every call had a connection to itself, and was cancelled by hanging up. That is cheap on 6 nodes. With 1,000 it is a loop: a
slow call is probed, a probe needs a new connection, its timeout closes that connection, and the handshakes make more calls slow.

| Build | Nodes, cores | Mutual TLS | New connections/s | Ready |
|---|---|---|---|---|
| Before | 1,000 on 32 | yes | 25,000 | Not in 160 s; 684 had opened |
| Before | 300 on 12 | yes | 8,700 | Not in 80 s |
| After | 300 on 12 | yes | 2,800, falling | 12 s |
| After | 1,000 on 26 | yes | 8,000-11,000 | Not in 80 s; 992 had opened |
| After | 1,000 on 26 | no | 5,700, falling | 48 s |

"After" is the commit "Keep a large cluster from drowning in its own handshakes": one probe in flight to a member, audits
spread over 40 ms for each node past 64, and a heartbeat back-off that grows with the cluster. We expected that to be enough.
It was not: goroutine dumps then showed some 50 dials in flight on a typical node, for probes, relay pings, audits and hellos to the seeds.

With [shared connections](shared-connections.md) and nothing else changed (`f65a696`), 1,000 nodes with TLS were ready in 49 s on 24 cores. Up to 37 s
of that was the spreading of audits, which a new cluster no longer makes.

## A thousand cold gateways

In 0.1.0, 70 dashboards/s through **50** warm gateways had a p99 of 131 ms. Through **all 1,000**, 97% failed. Each gateway then sees a
dashboard every 14 s, so it has no lists, few connections and no memory of who is slow. It took several changes.

### Shared connections were not enough

We hoped that they would be. On `f65a696`, all 700 dashboards of the first 10 s failed. A gateway's first dashboard still asked 256
groups, which is 18,000 handshakes a second before any hedge.

### Scouts keep the lists

| Option | Verdict |
|---|---|
| A gateway copies the lists from another | One call instead of 256. But 2.4 million devices make 10 MB of lists, sent to and kept by every gateway |
| The lists ride with the cut | The same bytes, from the control leader, which is the busiest node already |
| **A query asks one of a few nodes which groups may match** | One more round, of about 2 KB, whatever the fleet |

Only the last was built. The scouts are the replicas of the first groups, 6 of 1,000 nodes, so they lie in different domains and
are replaced like any replica. The request carries the gateway's own label indexes, so the rule that keeps answers right is unchanged. Up to 64 nodes,
asking every group is at most 64 calls, and gateways keep their own lists as before.

**The first version collapsed within a second.** A scout waited 600 ms for its lists and a gateway 2 s for its scout, and then
every group was asked. So the fallback was the most expensive thing to do, and was taken just when cores were short. Now a scout waits
until it lacks at most 16 lists, and a gateway waits half of the query's time.

### Cold gateways took slowness for silence

At 35 dashboards/s a profile put only 13% of the nodes' CPU in handshakes. We had expected most. More went to waking a thousand processes. Yet at
70/s on about 15 free cores the cluster held for 10 s and then tipped over, with 15,000 lines of "queries avoid a node".

A gateway calls a node silent when a ping takes 25 ms, or longer if its recent pings were slow. A cold one has had no pings. So when cores
were short it gave up on most nodes and called their copies too, over new connections. The allowance for hedges did not
help: it is for each gateway, and there were a thousand. Now the limits also grow with the median time that the gateway's last 15 calls spent on their way.

1,000 nodes on 12 cores, which is about enough for 45 dashboards/s. Two alternating runs of 12 s at each rate:

| Dashboards/s | | p99 ms | Failed | Nodes given up on, counted from the start |
|---|---|---|---|---|
| 35 | Before | 621, 550 | 0, 0 | 739, 709 |
| | After | 591, 1,104 | 0, 0 | 262, 755 |
| 45 | Before | 2,323, 13,841 | 0, 30 | 24,111, 113,152 |
| | After | 457, 419 | 0, 0 | 504, 1,105 |

It does not make room that is not there: at 70/s on those 12 cores, 28% failed, most visibly for want of a cut. Admission works at each gateway, and a gateway
with one query cannot tell that the cluster is full. That remains a limit of using hundreds of gateways.

### Each gateway found a lost machine by itself

With 20 of 200 nodes stopped, wide dashboards met them in round after round, for the 30 s until they were declared dead. The slowest took 1.95 s, on 4 busy cores.
The control leader knows within two heartbeats, so its replies now name the overdue nodes, and gateways try those last.

The topology then changes, and goes to every node at once: 93 KB a thousand times, with the cuts behind it. It is now compressed to 13 KB. We did
not measure either of these two changes by itself.

### What the measuring did

`bench` seals after loading and reads `/metrics` from all nodes at each window's edge. The seal wakes every group, and 768 replicas that pulse every 75 ms
take about 8 cores of one machine for 10 s. Some of our early collapses began there. The runs now load first, rest, and measure with `--no-seal`.

## What 50 real machines added

Virtual machines of 2 cores with 20 nodes each. Their processors differ, and their traffic goes through tunnels that use their cores.

### The client put all the load on one machine at a time

The first run had a median wait of **1,349 ms**, with the nodes using 23 of 100 cores. We suspected the tunnels. But the busy machines were
neighbours: within the same 4 s, one had opened 1,021 connections and was 5% idle, and another 68 and was 80% idle. The client took its URLs in turn, and the list
named each machine's 20 nodes together. So all 70 dashboards a second went through one machine after another. On one machine that cannot show.

| The same cluster and build, in consecutive runs | p50 ms | p99 ms |
|---|---|---|
| URLs by machine, last window of five | 556 | 1,953 |
| URLs interleaved, first window | 92 | 431 |

The client now shuffles a list of more than 8.

### A new control leader began with a thousand handshakes

A trial that stopped two machines by mistake had a p99 of 1,008 ms, and writes waited 1.26 s just after the take-over. Every node was connecting to the new
leader. Above 64 nodes, each node now keeps a connection to all three control replicas.

| The 50 s after the leader's machine is lost | Dashboard p99 ms | 200 series | Write p99, slowest |
|---|---|---|---|
| Without, one run on 49 machines | 820 | 2,128 | 392, 769 |
| With, three runs | 656, 751, 751 | 1,725, 1,639, 1,273 | 200, 374; 166, 432; 215, 382 |

That halves the writes' wait, and does little that one run can show for dashboards. The price is that the two followers hold 1,000 connections each, and so
miss the idle targets as the leader does. Two more runs without it were lost to a race in our start script.

### What is left

The widest dashboards take 1.3 to 1.7 s at p99 while a machine is lost. They make six or seven rounds to over 100 nodes, mostly over new connections, and
in the first seconds each round may meet a lost node. The list of overdue nodes takes two heartbeats, 4 s, after a new leader is elected. We did not try
having the lost nodes' Raft peers report them, which know within 260 ms, nor resuming TLS sessions.

## How it works in 0.7.0

### Scouts and patterns

In a large cluster, a gateway that is seldom asked uses the lists of a few other nodes, the **scouts**, which fetch them as they start, and look for new labels every 5 s and whenever they are asked.

Within a group, selectors that list the same values share one pass through the series. A regular expression among many is tried only on values that contain its longest literal.
What regular expressions cost depends on the names that they meet. Once they have taken a tenth of the `timeout`, a replica therefore counts their work and does a sample of it. It refuses the request as `over_budget` as soon as the work that is left needs 1.5 times the time that is left. So the closer they come to fitting, the longer they are tried.
