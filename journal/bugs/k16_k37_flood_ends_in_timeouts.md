# Through many gateways, a flood ends in timeouts and not in early refusals

State: partly fixed
Covers: K16, K37

**Found by** the project's records.

**How it showed.** 1,000 nodes on eight cores stayed down after a pause (K16). On 174 machines, an overload failed 46% and 73% of the dashboards at once (K37).

**Cause.** Both arise where messages, and not sampling, are what fills the cores. Messages wait in the kernel, and no gate sees them.
A query read its snapshot before it queued, and a long read counted as an outage, which stopped refusals for 2 s. A calm class let in hundreds, at a guessed cost of 1 ms each. And each class of each gateway may always run one query, which is too much where there are hundreds. In K16, [checks on the slow control group](../large-clusters.md) probably kept it slow.

**Fix.** Each row adds to those above it. The flood is 2,400 charts on 12 simulated nodes whose messages cost 20 ms.

| Change | Seeds | Answered | Failed, and not by an early refusal |
|---|---|---|---|
| None | 3 | 129 to 148 | 919 to 1,671 |
| A query queues before it reads its cut. A read is an outage only if it takes far longer than other calls. Where messages are slow, a class opens with four | 12 | 128 to 193 | 89 to 160 |
| A query whose plan has outlasted its time to wait does not queue again | 12 | 192 to 255 | 0 to 56 |
| A least limit of one query, not three: **lost** | 12 | 162 to 213 | 0 to 35 |

Opening every class with a few, and not only where messages are slow, made reads that hang look like an overload.
In 7 seeds of 300 a gateway with nothing in flight also refused one chart of a light load, as slow messages passed for a queue. A lone query now starts after 600 ms there, and none of 300 did.

[Debts](../debt.md) have since replaced the first row's test for an outage, its opening with four, and that lone query.

Traces of each gateway then showed three more causes. The last column is a harsher flood of 3,600, of which nothing is answered: all nodes share two cores, and messages cost 8 ms.

| Change | Answered, mean of seeds 1 to 40 | Late, of their 95,000 | Late in the harsher flood, 5 seeds |
|---|---|---|---|
| Debts | 177 | 145 | 233 to 429 |
| A limit counts as growing only if it grew within a round trip of the waiter's coming | 176 | 108 | 233 to 429 |
| A query that times out repays no debt. Three of those had ended an overload | 176 | 108 | 141 to 163 |
| **One survey of the nodes' queues a round trip.** Pings were half of all calls | 193 | 67 | 141 to 163 |
| In its place, one in two round trips: **lost** | 219 | 169 | |
| That, and no query starts while a smaller one waits: **lost** | 208 | 55 | |

We chose by those seeds, so we ran 41 to 80 too. There the answers rose from 166 to 179, and the late failures fell only from 241 to 196.
The last row is `experiments/lost/no-opening-behind-smaller.patch`. It passed every test on its own seed, but refused a light load in 19 of 20 other seeds of `TestDistanceIsNotOverload`.

**Still open.** 0.14% of such a flood ends late, on 36 seeds of 80, and 2% on the worst. These causes are left:

- Before any reply, each gateway starts three queries in each of two classes. That is over 3 s of the cluster's work, and more on its busiest node.
- A query of unknown cost makes its client look modest, and a plan that moves on to another class repays a debt.

The run on separate machines was not repeated, and [1,000 processes](../large-clusters.md#on-1000-processes) still take over 20 s to recover from a pause.

**Tests.** `TestLittleOfAFloodThroughManyGatewaysFailsLate` allows 3%, and `TestAFloodOfWhichNothingIsAnsweredStaysRefused` 6% of the harsher flood. `TestALimitThatGrewLongAgoDelaysNoRefusal` has one cause by itself. `TestAFloodThroughManyGatewaysIsRefusedEarly` allows none, and is expected to fail.

**Cost.** Over slow links, a burst's first queries wait while their class's limit doubles.

**Two more attempts,** on seeds 1 to 30 of the first flood. In the four seeds that we traced, most late failures had come in about the flood's first second.

| Rule | Answered | Late | Seeds with any |
|---|---|---|---|
| None | 5,738 | 40 | 11 |
| The nodes' queues also hold back the smallest class while it is overloaded: **lost** | 5,695 | 40 | 10 |
| For 2 s after a refusal, a gateway whose messages take over 0.8 s a query runs one query at a time: **lost** | 5,541 | 17 | 4 |

The last cannot tell slow messages from distance, so on a distant cluster its own refusals would keep it in force. Neither touches the first wave.

**Two on the harsher flood,** of whose seeds 30001 to 30040 nine fail. Counting nothing as an outage left six, and the worst as they were. Pricing a query's messages at 2 s while most control voters are silent nearly halved the worst, but failed 18. Both lost.

## A node pings itself

A trace of seed 30017 showed that all of those were aimed at the wrong thing. The light load before the flood had already collapsed the cluster: one message took 2.5 s, and later 11 s, while pings gave up after 1.3 s.
So a gateway's mean transit stood at 90 ms, it took two thirds of the nodes for down, and its queries' silence for an outage, in which nothing is refused. No reply can correct that, and by replies alone it is the same as a partition, which must not be called an overload.

The rule: **silence is an outage only while a node's ping to itself is prompt, and otherwise a query starts only if some such trips fit in its timeout.** That ping counts from when it leaves, so it needs no reply. It is sent only after a ping to another node was late.

| Seeds 30001 to 30040 of the harsher flood | Late, median | Worst | Seeds over 6% |
|---|---|---|---|
| Before | 163 | 2,267 | 9 |
| After | 0 | 6 | 0 |

Of 300 fresh seeds, 50001 to 50300, none was over 6%. The worst had 22 late failures of 3,600, and 240 had none.
That only refused well: the cluster stayed collapsed after the flood, on 16 seeds of 16. Nodes that seemed down were pinged, and their groups searched for leaders, and those calls alone filled the cores.
So a starved node now also gives the others twice its own delay. The cluster then recovers on all 16, and answers some of the flood. More queries start, so more end late.

| Trips that must fit | Harsher flood: late, median and worst | Answered, a seed | First flood: late in 24 seeds | Light loads with a refusal, of 200 |
|---|---|---|---|---|
| No ping to oneself | 163, 2,267 | 0 | 39 | 5 |
| 4, with no more patience | 0, 22 | 0 | 39 | 5 |
| 4 | 90, 129 | 16 | 3 | 5 |
| **5: four rounds and the cut** | 57, 144 | 28 | | 5 |
| 8: **lost** | 34, 63 | 35 | 1 | 13 |

The row of five has 300 fresh seeds, 60001 to 60300, of which none was over 6%. The last and the third have 16. The light load is the one before the first flood, and its refusals were not traced.
`TestCoresThatMessagesHaveFilledComeFreeAfterAFlood` has the recovery. None of this was run on real processes.

It replaces none of the older rules, as those are for floods in which the gateway's own cores are free.
