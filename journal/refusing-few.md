# Refuse a query only for the work that is before it

Status: current. It goes on from [debt](debt.md), and [load.md](../docs/internals/load.md#admission) has the mechanism.

## The problem

Six of 3,449 long charts beside a backfill got `overloaded`, though only three viewers asked, each with a timeout of 30 s. Healthy nodes also refused a few queries at once while another restarted or went deaf.

A debt is judged by its class's rate, less a standard deviation. Up to one answer a second that is nothing, and up to two it is less than one request. So in a rare class, any wait of a sixth of the timeout was an excess.
That refusal marked the class as overloaded, and the next queries were refused as they came. The mark was also set by a client that had merely left, or whose timeout was a tenth of the others'.

## The rule

**A query is refused only if the work before it would take over a third of its timeout.**

`model_test.go` has a cluster that does all rounds in the order in which they come, and sometimes stalls. It offers random loads to it twice: through limiters, and through gateways that wait only for memory.
The loads have 1 to 9 gateways, viewers that ask again or requests at random, and up to four sizes. The table counts refusals, by how long the slowest query took without limiters. A refused viewer asks again soon, so one wrong judgement counts many times.

| Refused, of | 147,000 that took up to a sixth of the timeout | 87,600 up to a quarter | 68,700 up to a third |
|---|---|---|---|
| The debt alone, as before | 404 | 1,446 | 4,572 |
| The present queues must agree: the nodes', or the waiters times a request's time, over the places | 82 | 672 | 2,639 |
| **The same, with at least three places** | **0** | 23 | 677 |
| That, and three that were spared may always run | 0 | 26 | 634 |

## Many gateways

A gateway with three waiters cannot tell a few long charts from its share of a flood. With the third row, 48 gateways spared a flood's first queries all at once, and the p99 of `TestFloodFromDiskMakesNoWorkDearer` went from 1.4 s to 4.1.
So the debt alone still decides once the waiters, times the cluster's nodes, are over 64. That p99 is then 1.6 s. That bound later came to count [only while the nodes have queues](bugs/rare_queries_refused_too_soon.md).

On five real nodes a dozen waiters were still too many to spare. So [the debt also decides for more than six](bugs/spared_queries_wait_for_one_place.md), and the last row of the table was adopted after all.

## What failed

- Counting a request's time from the age of those that run. After a stall that is the stall's length, and five waiters looked like seconds of work.
- Trusting the queues where no request has finished. Bodies that wait for each other's memory were then refused only at their timeout.

With the rule, that backfill's viewers got 1,455 answers in seven minutes on three cores, and no refusal or failure. The old rate would have given two or three.
The refusals beside a restart were never traced on real nodes. This fault explains them, but the model is the only evidence.
