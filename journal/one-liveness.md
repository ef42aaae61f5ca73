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

## How it works in 0.7.0

### Pulses, slow disks, unfit nodes and partial cuts

| The two nodes | Send a pulse every | Count as silent after |
|---|---|---|
| One of them is busy | 75 ms | 260 ms |
| Both have under five proposals and reads a second, or both only follow a living leader | 750 ms | About three such periods |

A request must not wait for the slow rate. So a caller that has waited 80 ms for a leader asks the other replicas, which then count as busy. A node whose disk is slow counts as busy too.
Quick pulses end with one that says so. An idle node that misses two without that word asks for them, since it may have gone deaf while the other waits for it.

A listener that is itself short of CPU allows more time. A bulk load can also stop a healthy node for a moment, so while a group is getting parts of 131,072 points or more, its followers allow 300 ms more.

#### One-way links and stalled disks

Each pulse says whether its sender can hear the other node, and how long its fsyncs take. So a leader that is cut off in one direction, or whose disk has stalled, gives up the lead.

A disk is **slow** beside another once its fsyncs have taken over 25 ms plus three times the other's, for 2 s longer than they have not. A node whose disk is slow beside most of its peers' hands over its leads, and `status` names it.
It gets them back a few seconds after its fsyncs are quick again. Disks that are all slow move no lead.

#### Nodes that are too slow to lead

Pulses pass a link that has a wrong MTU, is thin or loses packets, and come from a node that hardly gets a core. Writes do not. So a leader whose calls are 400 ms late has its peers send it a **course** of **echoes**, which is shaped like a write: seven of 9,000 bytes each way, and one of 256 KiB.
A peer whose course is slow sends one to a third node, the **witness**. If that takes a quarter of the time, the fault is not the peer's own.

| The course takes over | The peer |
|---|---|
| 250 ms | Complains to the leader. A node that has complaints from two peers within 10 s is **unfit**. It has all its peers treat it as silent for 1.5 s, so they elect others |
| About 1.7 s | Treats its link to the leader as cut until the course ends |

A peer that sees a second node fail treats neither as silent for this, since a majority may need it.
An overload is no such fault, as it would move with the leads. So a node that uses over half of its `--cores` ignores complaints. It gets a whole course only every 30 s, and otherwise one echo, as do all nodes of a large cluster.

A slow node may pass once its load is gone. So its peers hand it no lead until five courses are prompt and bursts of echoes pass at 12 Mbit/s, or another node's do no better. The pause between those trials doubles, up to 10 minutes.

Connections between nodes never use BBR, which can keep one slow for over a minute after its link is mended. Where that is Linux's default, they use CUBIC, or Reno if the node's user may not choose that.

#### Deadlocks

Pulses would go on even if a replica had deadlocked. So a **watchdog** in each node looks four times a second at counters that the state machines, Raft, the log's writer and reader, and the store of slices advance.
A replica that applies nothing can still vote and store entries, so the hand-over works even while another node is down.

### Giving a node up

Its own link may be at fault. So while any node is in trouble, the control leader exchanges an echo with some node each second, and counts the trouble only while those echoes come back. A gap of 5 s starts the count again.

The leader needs no such proof for a node whose disk is stuck or whose pulses have stopped, or when it exchanges pulses with nobody. While a node's disk is stuck the leader commits empty commands, and one that fails starts that count again.
