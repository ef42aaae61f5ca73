# Merges on each holder
Status: current.

## The problem

One holder merged, and the other two pulled the result. So each rewrite of a point crossed between zones twice, although all three had the inputs.

## What it gains, and what it costs

The figures are of seals and all that follows them, for a point of `waysin -fleet lines -devices 2 -each 2 -groups 1`. Each pair ran side by side, once, on a busy host.

| | CPU, ns | Bytes between zones |
|---|---|---|
| `-live 24h -every 200s`, which builds no tier: one holder merges | 1,364 | 23.0 |
| **Each holder merges** | 1,631 | 16.4 |
| `-live 44h -every 600s -seal-every 600s`, which builds tiers once: **one holder builds them** | 1,184 | 19.2 |
| Each holder builds them | 1,696 | 14.0 |

We had expected merging three times to cost about what the copying saved. It does not: it buys a byte between zones for about 40 ns, most of it in building pyramids. For tiers the price is about 100 ns a byte, so those are built once and sent. A merge whose runs are all too short for a tier counts as a plain one.

Sending only the tiers would save both, but needs a file that is put together from two sources. It is not built.

## Which bytes count

| Option | Verdict |
|---|---|
| The first report | One holder with bad memory, or of another release, would decide. That is only the fallback, when no two agree in time |
| Wait for all three | A slow holder would hold up every merge |
| **List what two report, and give the third a quarter of the merge's time** | Without that grace, queries would often reach the third before its file |

Two races needed a rule. Once the files are listed, the third holder's repair would pull what it has nearly made, so repair waits for the merge. And a late merge could replace a pulled copy with other bytes, after that copy had been promised to others, so a holder's own merge replaces nothing.

A holder whose last input is still on its way fetches that, and does not give up. Merges begin just after a seal, which has only two copies at first.

## How it works in 0.7.0

### Holders that differ or lag

| A holder that | Does |
|---|---|
| Reports other bytes, or fails | Pulls the listed files |
| Lacks over half of the inputs' bytes, or is away | The same, or repair does later |

One holder merges for all if the merge builds [tiers](../docs/internals/storage.md#tiers), which cost more to build than to send, or if its inputs are offloaded or lie on other nodes.
