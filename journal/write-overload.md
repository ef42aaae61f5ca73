# Refusing writes early
Status: replaced by [one-load-control](one-load-control.md), and then by [one-rule](one-rule.md).

## The problem

Offered 400 requests of 12,000 points a second, three one-core nodes of 0.1.0 acknowledged 1 to 11 a second. With 16 requests in flight they had
taken 83 to 89. Only memory limited what was let in, so writes queued until their 4 s were over, and were then stored for nobody. (Other
work shared the cores in both runs. [ingest-0.2.0.md](runs/ingest-0.2.0.md#overload) has a repeat on separate machines.)

## Options

We built only the last.

| Option | Why not |
|---|---|
| Each leader refuses when its queue is old | A request has a part in every group. If each of 16 refuses half, almost no request succeeds, and all the work is still done |
| A fixed number of points in flight for each core | Right for cores, but a slow disk would still queue for many seconds |
| Halve the limit when writes are slow, and raise it otherwise | It has to probe for the limit, so a burst after a quiet spell is refused |
| The gateway measures the rate, and lets in 0.6 s of it (chosen) | |

Each write that ends gives a sample: all the points stored while it was in flight, over its time. That is near the cluster's capacity even at
low load, so a burst finds the limit already high. Whatever is slow, cores, disk or a full head, shows in the same number.

A refusal must be cheap, so it comes before parsing. It needs both an old queue and a long one: length alone would refuse 700 agents that
flush in the same second, and age alone a take-over. The body is still read, because otherwise the connection closes, and each refusal costs a
TLS handshake.

## The result

In the first run, 128 to 172 requests a second were stored, where 16 in flight got 143 to 182. The median refusal took 4 to 23 ms, and the
median stored write 1.1 s.

## What we missed

A sender that leaves. The first start of 2.4 million series on 8 nodes stayed behind for 50 s, and 173 million points came as replays. Health checks were late, so the
client offered each write to node after node, and cancelled the other copies when one succeeded. A cancelled write gave up its place at the gate, while the groups went
on with its points. Now it keeps its place, and the client does not go from one silent node to the next. The next start had caught up within 15 s. The machine had been
short of memory just before the first, so that is not a clean pair.

## What it does not do

It is not fair between senders: it is first come, first served. And writes to a group that has lost its majority hold their places for 4 s, so
enough of them slow the writes to other groups through that gateway.
