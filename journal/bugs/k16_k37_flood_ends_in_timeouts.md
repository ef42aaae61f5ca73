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

**Still open.** About 0.1% of such a flood still ends late, on the one seed that we counted. Where messages are so slow that nothing is answered, it is 8 to 15%, twice as much as before debts. The run on separate machines was not repeated, and [1,000 processes](../large-clusters.md#on-1000-processes) still take over 20 s to recover from a pause.

**Tests.** `TestLittleOfAFloodThroughManyGatewaysFailsLate` allows 3%. `TestAFloodThroughManyGatewaysIsRefusedEarly` allows none, and is expected to fail.

**Cost.** Over slow links, a burst's first queries wait while their class's limit doubles.
