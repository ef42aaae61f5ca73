# Popular series: copies at the gateway
Status: current.

## The problem

Under skewed traffic, 48 nodes should answer eight times the dashboards of 6. Costs at a fixed load on one machine pointed to 62% of that, with the busiest node at 2.7 times the mean.
There are two causes. A device's last day lies on 3 holders and 3 replicas, however large the cluster is. And of 6 nodes the gateway holds half of what it is asked for, where
of 48 it holds a sixteenth, so nearly every result crosses the network twice.

## Options

| Option | Verdict |
|---|---|
| Steer by backlog among the three holders | What we had: the first row below |
| More holders for popular files | Not built. It evens the load, but every result still moves, and something must decide, record and undo it |
| Let a gateway fetch whole files to its disk | Not built. In the real fleet a new file has 156 devices, of which one is popular. It also costs syncs, and the audit would delete the copy |
| Cache charts | [Measured before](sharing-work.md): a sliding range shares nothing |
| **The gateway copies single runs into memory** | A run never changes, and the plan says which runs a snapshot has. So nothing needs invalidating |

**When to copy** is the choice between renting and buying. Each chart credits the runs that it lacked with the bytes of its answer, and they are fetched once that would have paid for them. So the
network carries at most about twice what it would anyway, whatever the traffic, and no popularity threshold needs tuning. A day at 1 Hz paid after 8 charts, and 90 days after 650; since answers are compact, [the credit is for CPU time](warm-causes.md) and not for bytes.
One chart earns at most half, or every look at a short range would copy it.

**The unsealed points** must come too, or the series is two pieces and takes four rounds. At first they travelled whole with each plan. On one machine, 48 nodes then moved 0.63 MB a dashboard
just after a seal and 0.91 MB two minutes later, and a head lives for ten. Now the gateway keeps them, names the span that it has, and gets the rest with a hash of what was left out. Equal counts would be
proof enough, since points are only ever added, but the hash also holds after an override has lost some.

**The client** took nodes in strict turns. With the work at the gateways, the slowest machine would set the rate, so it now takes the less busy of two. We did not measure that by itself.

## Numbers

48 virtual machines of 2 cores, a day of 2,400 series, and the highest step of 8% with every p99 under 1 s. The losers are commit `97fdafa` with one line changed: no memory for copies in
`query.New`, or no call of `omit` in `describe.go`.

| | Dashboards/s | CPU ms each | Requests | MB moved | Busiest node: at the first step, at the last |
|---|---|---|---|---|---|
| No copies | 914 | 32 | 21 | 1.48 | 1.64, 1.45 |
| Copies, and whole heads with each plan | 1,452 | 25 | 12 | 0.58 | 1.41, 1.22 |
| **Copies, and only new unsealed points** (two runs) | 1,452 and 1,568 | 25 | 12 | 0.47 and 0.52 | 1.36, 1.18 |

**Keeping the heads gained little that this run can show**: 0.11 MB a dashboard, and at most one step. Its heads were under three minutes old, and they grow for ten. We kept it
for that reason, which is arithmetic and not a measurement. Most of what still moves is results: a gateway gives work to a holder that is much idler.

## What the machines hid

Our first figure for 48 machines was 1,294 a second, the last step that all 12 generators passed, against 317 for 6: 51% of linear. The profile had no more in it than that of 6, but the sampling itself was slower, and the machines reported stolen time.
They share hosts. Eight clusters of 6 on the same 48 machines cost 23 ms a dashboard, where one alone had cost 16. We put all of that down to our own load, but when we ran
one alone again, on the final code, it cost 21 ms and answered 252. So the hosts had changed in the meantime, or the code had.
[scaling-0.2.0.md](runs/scaling-0.2.0.md#scale-out) compares
sizes with all machines busy, and gives the other figure too.

As a check we pinned 6, 12, 24 and 48 nodes to 3, 6, 12 and 24 cores of one machine, before the heads were kept. They answered 210, 392, 794 and 1,500 a second: 89% of linear, with the busiest at 1.44.

## Wrong guesses

- **That a generator of 8 cores was enough for 11 nodes.** It stalled at 350 dashboards/s with most cores idle, and later at 125, as its tunnel was full. The nodes then answered 503, so it looked like their
  limit. Only the waits of several generators side by side tell the two apart. The final runs had 16.
- **That each generator could stop at its own first slow step.** Its widest class has some 30 dashboards a step, so one stopped early and lightened the load for the rest. They now take a fixed number of steps.
- **That the busiest node was the main loss.** At the limit, steering already held it to 1.45. Moving the results cost more.

## What this does not solve

The whole day fits in each gateway's copies here. Popular data of several GB would not, and we have not measured how the least-recently-used rule does then. A gateway that restarts has no copies: 48 of them
took about a minute to fill at 1,000 dashboards/s.

## How it works in 0.7.0

### When a run is copied, and dropped

A run is copied once the charts that needed it have spent about as much on calling its holders as the copy costs. When the memory for copies is full, a run replaces the least recently used copy only if that went unused all the while.
A copy that no chart has used for ten minutes is dropped, so those of deleted files do not pile up. None is dropped while a chart counts on it.
