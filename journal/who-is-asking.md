# Show who is asking, and retry refusals on a budget

Status: current.

**Problem.** Behind Grafana all users were one client: beside one heavy user, 38 of 40 others got 503, and nothing told an operator who the heavy one was. Only slow charts were logged, and refusals not at all.
The Go client then hid the refusals, by repeating each for 30 s: at 1.3 times capacity its callers had a p99 of 17 s, and its retries kept the overload alive.

## Counting clients

| Option | Verdict |
|---|---|
| A label for the client on the metrics | Clients choose their names, so the number of series has no bound |
| A sketch that replaces its smallest entry | It finds the leaders by one measure, and we need four: a refused client has cost nothing |
| A table that, at 1,024 names, keeps the 128 leaders by each measure and adds the rest to "others" | Chosen. Totals are exact, and a leader's figures are never too high. The same table merges minutes and nodes |

Five tables, one for each minute, take under a megabyte. In the test, three clients that arrive after 50,000 others, and make one request in a hundred, are counted exactly.

Cost is the core and disk time that workers already report with each reply, so it includes work that was thrown away. Writes have no such figure, and are ranked by their bytes.

`top` asks each member that the topology shows to know the call, and does not wait for the cluster's version to rise. An upgrade is when an operator most wants it, and the call changes nothing.

## The client's retries

A limit on time alone lets each refused call be sent four times: to two nodes, and again after `Retry-After`. A budget alone would let a caller wait 30 s while it lasted. So there are both: no retry begins
later than 2 s after the call, and a client earns one retry for ten calls, with a reserve of 100 for a short burst. In the test, 900 calls to two nodes that refuse everything make at most 1,090 requests.

When the budget is spent while an earlier attempt is still running on a node that seemed silent, the call waits for that attempt. Under overload a slow health check is common, and the answer is often on its way.

One node on one core, of a machine with a load near 80, was offered 1,500 dashboards of 200 series in about 10 s. Each row is one run, at `8bbbf08`.

| `RetryFor` | Answered | Slowest answer | Refused | Slowest refusal |
|---|---|---|---|---|
| Not set | 485 | 2.4 s | 1,015 | 2.0 s |
| 30 s, as the default was | 1,500 | 28.8 s | 0 | |
