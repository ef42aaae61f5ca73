# Fan-out at scale: which groups to ask, and what a connection costs

All runs were on one 32-core machine that other work shared. [docs/scaling.md](../docs/scaling.md) has the set-ups.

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

Every call has a connection to itself, and is cancelled by hanging up. That is cheap on 6 nodes. With 1,000 it is a loop: a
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

The same loop took a formed cluster down. With 70 dashboards/s spread over **all 1,000** nodes as gateways, nearly every
dashboard met a gateway with no lists and no connections. Within a minute there were 1.25 million sockets, and 97% of dashboards failed over the run. Through
**50** gateways, warmed at 8 dashboards/s, the same load had a p99 of 131 ms. One amplifier was that a stranded query pinged
every member; it now pings only its own holders. That change has not been measured at this size.

## What we would do next

Short calls (pings, probes, resolves, hellos) should share one connection for each pair of nodes, so that giving up on one
costs no handshake. A limit on dials for the whole process is smaller work, but dials to a dead machine would use it up.
Label lists could be fetched from one other gateway instead of from 256 groups. None of these was built.
