# Writes whose senders have left
Status: the outbox is now part of [the line](line.md). The details about closes and deletes still hold.

**Problem.** Of 3,000 meters that post on one tick and close, up to 2,600 were not stored, with no count and no line in the log. The same burst from senders that wait was stored whole.
A close ended the request's context, and so every wait. Reading on, we found more ways to the same loss, since each 503 assumes a sender that repeats: a refusal before the body is read, one for memory, one at the door, a leader
that is missing for 4 s, a full head, a node that has not joined yet, and a new leader's doubt about earlier deletes.

## Options

| Option | Result |
|---|---|
| Only detach the context | Mends the burst while the door is calm. Any refusal or outage still loses the write |
| Let such a request wait in the door's queue without a deadline | Not built. It keeps its connection, its workspace and its lease, about 24 KiB for the connection alone. An outage would use up the connections, and then keep out health checks and queries |
| Keep the raw request, and serve it again | Not built. Every write would need a copy of its body, since lines are parsed as they arrive, and a line with no time would need its first clock |
| **Keep the parsed parts in a bounded outbox** | Chosen. A meter's post takes under 600 bytes there, and a write that succeeds pays nothing |

The rule is one sentence: the node does for a sender that has left what a 503 asks of one that stays. Letting all small writes wait in a bounded line would be the same outbox, with senders that are told the outcome.

## Measured

Meters that post one line and close, against three nodes of one core that shared three cores with the sender. One run each:

| | Stored by 0.5.0 | Stored now | Of those, by the outbox |
|---|---|---|---|
| 15,000 as fast as one process can send | 9,000 | 15,000 | 6,005 |
| 6,000 while two nodes are paused, for 8 s more | 2,367 | 6,000, 1.4 s after the pause | 6,000 |
| 3,000 into the sockets of a paused node | 620 | 3,000 | 0 |
| 3,000 after a delete of other series, and a kill of one node | 2,934 | 3,000 | 0 |

So detaching the context is enough for the last two, and the outbox is needed for the first two.

## Details that matter

- **The close races the refusal.** A node can read a request and refuse it between its sender's `send` and `close`. So no 503 of a write goes out within 100 ms. A sender that closes later than that without reading looks like one that has read it.
- **A close comes after the body.** Behind a body that is larger than the socket's buffer it cannot be seen, so a refused body is kept while it is read, within an allowance.
- **The oldest goes when it is full.** With a limit on time, an outage would lose writes that there was memory for. With the newest going, one group that stays down would fill it for good.
- **Deletes.** A write keeps its time of arrival, so the [check against deletes](bugs/k9_write_lands_after_delete.md) holds however late it is tried. That check lost too much in three ways.
  A part was refused whole for one device, so the outbox now divides it by device. A new leader knew nothing of earlier deletes, so a bar's entry now states its delete, and each replica remembers the last 128 KiB of those.
  A gateway forgot cuts after 128 s, so it now thins them by age. Doubt remains where a replica was restored from a checkpoint after the bar, where the delete's text is over 32 KiB, and for a correction that came within about a second of its delete before the leader changed. Those are counted and logged.

## Half-closed queries

TCP shows a half close and a full close alike. Always finishing a query would keep the work of abandoned dashboards in an overload. Sending a byte to provoke a reset does not work inside TLS.
We go by time: a client that only ends its input does so at once, and one that gives up has first waited. A query that is abandoned within 250 ms therefore runs to its end.

## How it works in 0.7.0

### The close of a connection

No 503 is sent within 100 ms of its request, so that the close has time to come. With the header `X-Shardline-Awaited`, closing withdraws the write instead.

If the write's [named token](../docs/internals/registry.md) cannot be checked, it is kept until that is possible, and is then stored within the token's scope.

On Linux, all writes that have reached the node on such a connection are stored in turn. A node that wants the connection closed, as it is crowded, starting or stopping, says so only in the answer to the last of them. The sender's system may drop what it has not yet sent when an answer meets the close, so a sender that never reads should use one request.
