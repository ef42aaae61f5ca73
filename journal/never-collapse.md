# Load must not make work dearer

Status: current.

## The problem

On separate machines, release 0.3.0 collapsed twice. From disk, 48 machines that answered 30 long dashboards a second answered one when offered 70. And 1,000 nodes did not recover from an
outage while their load went on. The simulation had said that 85% of the capacity is answered. It had no caches, and its messages were nearly free.

A cluster collapses only if load makes each request dearer. So we looked for such loops, with counters in a copy of 0.3.0, and with switches that turn one mechanism off.
[one-rule](one-rule.md) has the rule of admission that came with this, and [its runs](runs/overload.md) have every figure.

## From disk

48 machines of 2 cores, with about a quarter of their files cached and disks held to 700 reads a second, reproduce it in five minutes. 0.3.0 answered 27 dashboards a second when offered 27,
5 of 40, and 0.2 of 199. Back at 29 it answered 0.3.

With faster disks the fall is slower, and the counters show its cause. Each series has one **owner** among its holders, so that it is cached once.

| Offered a second | Answered | Reads for each | Tasks that left their owner because it was busier | shunned | late or stuck |
|---|---|---|---|---|---|
| 30 | 30 | 540 | 0 | 1% | 0.7% |
| 46 | 46 | 590 | 0.3% | 4% | 3% |
| 91 | 43 | 1,070 | 10% | 7% | 7% |

A task away from its owner nearly always misses the cache, and pushes out what its node does own. So a quarter of the tasks doubled the reads, which made the queues differ more.
With all three switched off, reads stayed at 600 to 680 for each answer. But a few owners were then the limit, and only 33 a second were answered. Work must be able to move.

The simulation now has 48 nodes with caches and disks (`TestFloodFromDiskMakesNoWorkDearer`). 0.3.0 collapses in it too, and stays down at 0.8 of the load that it had carried. Offered 45 a second:

| | Answered a second | Reads for each | 10 s after the flood |
|---|---|---|---|
| 0.3.0 | 16 | 101 | 14 of 24 a second, p99 5 s |
| No shunning, and no hedges | 21 | 79 | 14 a second, p99 5 s |
| Never leave a healthy owner | 42 | 24 | Well |
| Both | 38 | 17 | Well |
| The new admission; each key leaves at a threshold of its own, 100 to 500 ms, and only for one deputy | 22 | 52 | Well |
| That, by each node's mean wait over 2 s | 24 | 43 | A few refused |
| **That threshold, plus 4 times the cluster's mean backlog** | 43 | 21 | Well |

We expected the mean over time to win, since a lasting difference is the one worth following. But a queue wanders for seconds, and work that followed it swung between the nodes.
What matters is whether the other nodes have room. If they do, a miss costs nobody anything. If they do not, no queue is long enough to be worth one.

Hedges and shunning follow the same thought. A call counts as stuck, and a hedge that beats it shuns its node, only if it is 16 times as old as the cluster's backlog. Our first try excused any node that reported a backlog.
One node with a slow disk then held charts for 1.6 s.

Two smaller loops went too. A query that was "stuck" on every copy counted as an outage and gave its place back, and eight such queries turned refusals off. And a query that waited at all was planned twice.
It now keeps its plan unless more than three wait.

## On 1,000 nodes

Dashboards alone did not reproduce it. At 0.7 of its capacity, 0.3.0 was well 8 s after a pause of 20 s. It takes writes that touch many groups. With 50 a second of about 140 groups each, beside 200 dashboards,
0.3.0 tipped over before any pause, and its writes fell further behind for as long as we watched. The 50 gateways then sent, each second:

| Calls that stored a part | Probes of who leads | Checks of a path | Pings | Verdicts that a healthy node was quiet |
|---|---|---|---|---|
| 7,000 at most | 8,000 to 12,000 | 2,000 to 3,400 | 12,000 to 18,000 | 600 to 1,000 |

A write that took over 80 ms had its group probed, its path checked and its replicas pinged, again and again. Now the 80 ms grow with the lag of messages, and a gateway probes only one group at a time whose leader answers pings.
Under the same load the writes kept up, and made good a backlog of 35 s.

The simulation found a second loop, once its messages cost time. A ping that came back after its node was taken for down was not measured, since an outage is no queue. So once all pings were that late,
none taught the gateway patience. Nodes stayed down, writes to them gave up their places as if in an outage, and more were let in. Such a ping now counts, though for no more than twice the present patience.
In `TestLateMessagesAreNoOutage`, 0.3.0 stores nothing under a flood of three times the capacity, and the new code all of that capacity. A pause alone did not tip either over.

## Not solved

- A write's cost is estimated by its points. One that touches 140 groups costs a hundred times that, so a flood's first wave is too large. The limit falls to three such writes within about a second.
- **1,000 nodes that are short of cores can still collapse.** On eight cores, two pauses of four were [not over after 25 s](runs/overload.md#1000-nodes-on-eight-cores-can-collapse). Most queries then timed out on their read of a snapshot from the control group.
  That read comes before admission, and its timeout counts as an outage, so few were refused and the answer was `unavailable`. We have no trace of why the control group stayed slow, nor of what took the cores.
- Writers that send their backlog a second at a time took 20 s to catch up after a pause of 20 s, on 300 nodes and on 1,000.
- We did not count handshakes, and did not run 1,000 nodes with every node a gateway.

## How it works in 0.7.0

### Streams and outages

An export or a bulk write that was refused halfway would waste all that it had done. So these **streams** are never refused once they have begun, and wait for their turns for as long as it takes.

A bulk write also waits for a seal to free memory, and ends within seconds if its sender leaves.

Once a step of an export has its turn, it must end within the `timeout`. The exception is a listing of more names that is held up on nodes which answer. That is repeated with twice the time.
Once its time has reached 30 s, a try in which a replica fails ends the export, and so does a try that lasts 15 minutes.

A query **hangs** if it waits for a lost node or file. It also hangs if neither it nor an older one of its class has ended a step for 300 ms longer than its work, the links and the nodes' queues explain. A query whose patterns are being matched, on nodes that answer, does not.
A query that hangs gives back its place under the limit, and ends as `unavailable` if it does not move again. One that times out behind others, on nodes that all answer, gets `overloaded` instead.

While most of a gateway's queries hang, the gateway is in an **outage**, and new requests add no debt unless their class is already overloaded. The same holds for as long again afterwards, up to 2 s, and after the gateway was itself paused or started.
A query with a named token may wait out an outage in the check of that token. A check that took over 300 ms therefore counts as an outage too.
So the requests that have piled up are all answered, as far as their timeouts allow.

A node whose pings are late also pings itself. While that takes over 300 ms the node is **starved**, and silence is no outage. Other nodes get twice that time for a ping. A query starts only if five such trips fit in its `timeout`, and is otherwise refused.
