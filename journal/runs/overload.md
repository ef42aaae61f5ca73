# Runs under overload
Status: a record of runs before release 0.4.0.

These steered [one-rule](../one-rule.md) and [never-collapse](../never-collapse.md). The latest are on one host, and the others on separate machines.

## On one host, at `1e2c984`

[`experiments/overload`](../../docs/internals/benchmarks.md#the-experiments) ran on an idle host of 32 cores, in turn with 0.3.0 (`2325941`), three times each. Both set-ups ran at once, on separate cores.

| Set-up | Nodes | Flood | Beside it, from the same clients |
|---|---|---|---|
| Memory | 3, with a core each | `1dx200` of 4 `scada` devices | 10 a second of `1hx12`, and 40 writes |
| Disk | 48 gateways on 24 cores and one disk, with 8.3 GiB of files and `--cache 24MiB` each | `7dx200u` of 16 `mixed` devices | 28 a second of `1h:35,1d:45`, and 40 writes |

| Must, three runs | Memory | Disk |
|---|---|---|
| Capacity no lower than 0.3.0's | 70, 73, 66 against 63, 57, 63 | 70, 66, 73 against 63, 50, 57 |
| 1.5 times: 85% answered | 97, 112, 111% | 104, 125, 104% |
| Their p99 under 2 s | 0.87, 0.88, 0.87 | 1.31, 1.24, 1.32 |
| 3 times: answered | 100, 115, 118% | 108, 126, 105% |
| Their p99 | 0.94, 0.94, 0.94 | 1.19, 1.18, 1.24 |
| 10 times: answered | 104, 105, 112% | 103, 116, 108% |
| Their p99 | 0.98, 1.00, 1.00 | 1.88, 1.33, 1.40 |
| The rest refused within 1 s | p99 at most 838 ms, and the slowest 914 | p99 at most 895 ms. The slowest took **1.03, 1.04 and 1.43 s** in three floods of nine |
| None times out | None | None |
| Small dashboards and writes: none fails, p99 under 1 s | None; at most 80 and 137 ms | None; at most 403 and 248 ms |
| Back at 0.8, usual within 10 s: after each flood | 0, 2, 1; 4, **11**, 1; 1, 1, 1 | 1, 1, 2; 0, 1, 2; 1, 2, 2 |
| The same through the Go client, after 10 s at 3 times | 1, 2, 0 | 1, 1, 1 |
| Its callers see a refusal within about 3 s: p99 | 1.5, 1.6, 1.7 | 1.9, 1.9, 1.9 |
| Usual within 15 s of a pause of 20 s | 4, 2, 2 | 4, 4, 4 |
| A burst of 700, of the usual mix or of `1hx200`, loses none | None in either release | None in either release |

A second is usual if no request fails, and each kind's median is within its earlier p99 and 100 ms. The 11 s are one second with no failure, whose median was above that.
The generator offered 1.45 to 1.55, 2.97 to 3.03 and 9.93 to 9.99 times the capacity, and was at most 158 ms late.

**The disk set-up is limited by its cores**, of which floods used 23.1 to 23.5. The nodes then read 1.0 to 1.2 GB a second in about 60,000 reads. So it does not show slow disks, which only the simulation and the older runs below have.
0.3.0 has no cache of its own, so its files were evicted from the page cache beyond 48 MiB a node, on the generator's cores. That favours it: at its capacity it read 235 to 562 MB a second, and the new build 754 to 876.
Offered 71 to 82 a second, it answered 27 to 31.

The bursts' p99 from memory was higher than 0.3.0's in every pair: 157 to 228 ms against 88 to 116 for the usual mix. From disk it was 89 to 181 against 54 to 91.

**48 gateways on eight cores still miss the 2 s at 10 times**, in the first wave. [one-rule](../one-rule.md#the-nodes-queues) has those floods. Before the changes, floods of 20 s there had a p99 of 2.1, 2.4 and 4.9 s, and 120 requests timed out.
On a busy host, one earlier pair from memory gave a capacity of 93 against 0.3.0's 81.

### 1,000 nodes on 28 cores

One cluster of `fe70d09`'s product ran on an idle host, with `thousand --own-cores 4 --guess 100 --rows pause,pause,pause`. Its capacity was 424 dashboards a second, and it answered 463 of 753. 0.3.0 was not run.
At 0.7 of that capacity, waits were usual **5, 9 and 3 s** after the three pauses, and no request failed from 15 s on.

### 1,000 nodes on eight cores can collapse

These ran on eight cores of a busy host, of which the nodes took about five at a light load. They had `--devices 20 --writers 1000`, so each of the 40 writes a second has 25 devices. 0.3.0 was not run.

| Nodes | Capacity | Usual after a pause of 20 s |
|---|---|---|
| 1,000 | 45 | 10 s; **not within 25 s**; 13 s |
| 1,000, a new cluster | 66 | **Not within 25 s**, in which hardly any dashboard was answered. The program could not begin the next pause |
| 300, just before `1e2c984` | 85 | 8 s |
| 300, a little earlier, with `--backlog` | 85 | **20 s**. The writers sent their missed seconds one by one, at 1.6 times their usual rate |

Both clusters of 1,000 also fell in the search for the capacity. After 4 s at 98 a second, one answered 5 of 70 a second. The other answered 18 to 53 a second for over a minute, of 50 to 70.
After the last pause, 913 of about 1,090 failures were `unavailable`, as the control group did not answer in time. [never-collapse](../never-collapse.md#not-solved) has what we know of that.

### The history check's overloads

Each run has all nine overloads, with `--tls --tmpfs` and the tag `checked`. The variants ran at once on separate cores, and their generators shared three. Others used the rest of the host.

| Build | A core each | Five nodes on two cores |
|---|---|---|
| `feef609`, seeds 1 to 3 | Only seed 3 passed. Both others refused a bystander's exports, and seed 2 had a refusal after 1.14 s | Only seed 3 passed. Both others refused those exports, and seed 1, which shared its cores with another test, had waits of up to 1.13 s in `write-flood` |
| Modest clients' exports spared, seeds 1 to 5 | All passed | Seeds 1 and 2 refused exports just after `crowd` |
| **`1e2c984`, seeds 1 to 10** | **All passed** | **Seven passed** |

Seed 1 had five requests and a dashboard of 1.01 to 1.18 s, and seed 6 a write of 1.43 s, all in `write-flood`. We read the kernel's counters for each node's threads ten times a second.
During the slowest write of each, every node ran for 0.4 to 0.6 s, and its threads together waited 6.0 to 6.8 s for a core. That is no trace of the request itself.
**Seed 7 did not miss on time:** in `slow-readers`, a bystander's dashboard was refused at once.

## On separate machines

These ran on virtual machines that share hosts, and whose processors differ by up to two times.
Load is open-loop, from five clients, with no retries. Each cell of a flood is: answered a second, and the p99 of answers.

```sh
shardline bench --url NODES DATA --no-load --end 2027-01-01T00:00:00Z --uniform --no-retry --clients 5 --class CLASS --step RATE:60s,RATE:10s,RATE:8s
```

A second generator asks for smaller dashboards under the same five names, and a third sends 40 live writes a second.

| Set-up | Nodes | `DATA`, `CLASS` | Beside it |
|---|---|---|---|
| Memory | 3 machines of 1 core, `--memory 1GiB` | `--devices 4 --history 1d`, `1dx200` | 10 a second of `1hx12` |
| Disk | 48 machines of 2 cores, `--memory 1GiB`, about 1 GiB of files each, 700 reads and 30 MiB a second | `--fleet mixed --history 21d`, `21dx200` | 56 a second of `1h:35,1d:45` |
| 1,000 nodes | 50 machines of 2 cores, `--cores 1 --memory 256MiB`, 256 groups, 50 gateways | `--history 1d`, `1hx200,1dx200` | `--fleet wide` as said |

### The builds before `45c8f5f`

The memory and disk rows ran one commit before the last change, which makes gateways rest only after slow requests. Each run has its own cluster, and 0.3.0 ran first on the same machines.
Capacity is the highest step of 8 s with no refusal and a p99 under 2 s. Such short steps are noisy. From disk, 0.3.0 had 260 MiB left free, and the new build `--cache 260MiB`.
**Only one of three clusters on disk gave a run.** In the other two a restart left one window's files only on their former holders, and a third of the long charts failed as `unavailable`.

| Must | Memory, three runs | Disk, one run |
|---|---|---|
| Capacity no lower than 0.3.0's | 34 against 34; **24 against 30; 30 against 38** | 31 against 31 |
| 1.5 times for a minute: 85% answered, p99 under 2 s | 39 (1.0 s), 32 (1.0 s), 35 (1.1 s) | 37 (**2.04 s**) |
| 3 times | 47 (1.0 s), 35 (1.0 s), 39 (1.1 s) | 35 (**2.4 s**) |
| 10 times | 38 (1.0 s), 36 (1.1 s), 36 (1.0 s) | 34 (**3.9 s**) |
| The rest refused within 1 s; none times out | p99 839 to 875 ms; none | p99 838 to 856 ms; **2 of 18,700 timed out** at 10 times, as `overloaded` |
| Smaller dashboards and writes: none fails, p99 under 1 s | None; at most 275 and 331 ms | None; at most 487 and 67 ms |
| Back at 0.8: usual waits within 10 s | 0 to 14 refused in those 10 s, and none after | 8 to 40 refused in those 10 s, and **one** after |
| The same through the Go client | 11 to 16, and none after | 15, and none after |
| After all but one node paused for 20 s: usual within 15 s | 5 s, 10 s, and 15 s but for **one** refusal | 15 s |

From disk, 0.3.0 answered 39 of 43 a second in that run, 3.5 of 47 and 0.9 of 55. In memory it answered 37 to 42 at its highest step.

**On 1,000 nodes the 15 s are missed.** These dashboards went through the Go client, and the writers send their whole backlog. We did not measure the capacity for these mixed loads, and both are probably above 0.7 of it.

| Build, wide devices, dashboards a second | Before the pause | After it |
|---|---|---|
| 0.3.0, 4,000, 170 | 147 to 166 answered, median over 1 s | 132 to 169 from 20 s on, p99 2.3 to 3.8 s. Not usual in 35 s |
| Before the last change, the same, three runs | **52 to 141** answered | **63 to 89** from 20 s on. Not usual in 35 s |
| The last build, 2,000, 120, three runs | Nearly all answered, p99 0.7 to 1.9 s | Usual after **20 s** in each |

The heavier load was not run again on the last build, whose change was made for it.

A burst of 700 lost none in either release, in 20 pairs on three nodes and eight cores. With 200 series each, its p99 was 48 to 233 ms in 0.3.0 and 80 to 230 ms now.

The history check's overloads, by seeds of ten that kept every rule:

| Build | Five nodes on two cores | A core each |
|---|---|---|
| 0.3.0, under its own check | 8 | |
| Before the last change | 2, and 4 | 10, and 10 |
| That, with rests bounded by the number of nodes instead | | 10 |
| The last build, with resting on starved nodes put back | 6 | |
| **The last build** | **9**, and 8 on other machines | **10** |

- The last build's three misses: writes of 1.08 and 1.14 s in `backfill`; dashboards of 1.01 and 1.15 s and writes of up to 1.08 s in `huge` and `write-flood`; and writes of up to 1.58 s in `write-flood`, with one dashboard of another client refused in `slow-readers`. We took no trace of them.
- Before the last change, three runs answered under half of the capacity in `crowd`. In another, a killed node ended by itself when it was started again. Its log was lost, so we do not know why.

### Earlier builds

| Set-up, build | Offered a second | Result |
|---|---|---|
| Disk, 0.3.0, 260 MiB left free | 19, 27, 41, 49, 61, 82, 199, then 29 | 19 (2.5 s), 27 (3.9 s), 5, 0.8, 2.5, 4, 0.2, 0.3. From 41 on, 14 to 23% of the small ones failed |
| Disk, rests of at most 3 s, `--cache 200MiB` | 22, 27, 39, 51, 67, 80 | 13.5 to 14.9 at each, 3.3 to 4.5 s. No small one failed |
| Disk, rests that add up, `--cache 330MiB` | 30, 59, 199, then 14 | 30 (0.3 s), 59 (0.5 s), 72 (2.0 s); no refusal 4 s after. No small one failed |
| Memory, 0.3.0 | 27, 31, 35 | 27 (1.1 s), 29 and 30 with refusals |
| Memory, the first rule | 24, 33; then 41, 77 and 270 for a minute each | 24 (0.7 s), 25 with refusals; 29 (1.0 s), 35 (1.0 s), 26 (1.1 s) |
| 1,000 nodes, 0.3.0, no wide writes | 350, of a capacity of 500, and a pause of 20 s | Usual waits 8 s after it |
| 1,000 nodes, 0.3.0, 10,000 wide devices | 200, and the pause | Overloaded before it. The writes' median rose to 43 s |
| The same with fewer probes | The same | Overloaded before it too. 20 to 55 dashboards a second, where 0.3.0 answered 17 to 96. The writes' median fell from 31 s to 3 s in 80 s |

Seeds of ten on which the history check's overloads kept every rule:

| Build | Five nodes on two cores | A core each |
|---|---|---|
| The first rule | 0 | 6 |
| That, with no resting on starved nodes | 0 | 8 |
| With resting, and large writes parsed in their turn | 3 | 9 |
