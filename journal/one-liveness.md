# One package judges whether a node is well

Stands. The last steps are open.

## The problem

`consensus` judged pulses and links, `control` heartbeats and calls back, `route` outages, and `liveness` pings. Each had its own table, and the node joined them with callbacks.

## What was done

All verdicts now come from `net/liveness`. A node has one `Table`, which alone sends pings and echoes. The others feed it and act on it.

| Question | Within | Part | Fed by |
|---|---|---|---|
| Where to send work | Tens of ms | `Table.Status` | Calls, pings, and both of the others |
| Whether to replace a leader | Hundreds of ms | `Pulses` | `consensus`, which carries the pulses |
| Whether to give a node up | `--dead-after` | `Roll` | `control`, which carries the heartbeats |

`route` still asks a group who leads it, which is no question of health.

No rule, limit or message changed. As a check, the simulations were run before and after, and their steps counted. Of 24 counts, 22 were equal. `TestSimulation` differed by 3 steps in 2.2 million, which was not traced.
The control group's own test differed by 0.5%, probably since its table now hears of absent nodes as a real node's does.

The move saved no lines.

## What is left

Each of these changes behaviour, so each needs the fault tests on many seeds.

1. **One verdict on a link.** `narrow.go`, `blocked.go` and `reach.go` each send an echo and compare it with a witness's, at 1.25 s, 200 ms and 15 s. Keep one record for each link, of when an echo was sent and when the last
   came back, and one loop that renews it while anybody asks. The three verdicts are then three limits on its age, and `ownlink.go`'s proof is the newest record of any other link.
2. **Padded pulses in place of doubts.** One full-sized pulse a second would find a narrow link without `kindDoubt` and `kindSoundMe`. But a lost large packet holds up all behind it on its connection, so it needs a connection of its own, and a cluster version.
3. **One record for each node.** The three parts have their own records and locks, so that no pulse waits behind queries. Merge them only after measuring that lock under load.
4. **One probation.** Shunning, `distrust` and trials all double a pause at each relapse, with different limits.
