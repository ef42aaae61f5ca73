# Through many gateways, a flood ends in timeouts and not in early refusals

State: open
Covers: K16, K37

**Found by** the project's records.

**How it showed.** 1,000 nodes on eight cores stayed down after a pause (K16). On 174 machines, an overload failed 46% and 73% of the dashboards at once (K37).

**Cause.** Both arise where messages, and not sampling, are what fills the cores. Messages wait in the kernel, and no gate sees them.
A query reads its snapshot before it queues (`admit` in internal/gateway/admit.go), so nothing limits those reads, and a long one counts as an outage, which stops refusals for 2 s. And each class of each gateway may always run one query, which is too much where there are hundreds. Why the control group stayed slow in K16 is not known.

**Fix.** None was tried in this round. The next step is to let a slow read count as an outage only if the router has seen one.

**Tests.** `TestAFloodThroughManyGatewaysIsRefusedEarly` is expected to fail, and was seen to. On 12 simulated nodes with costly messages, four charts of five failed, and not by a refusal within a second. It shows the late failures of both. It does not show that a cluster stays down, and neither large run was repeated.

**Cost.** None.
