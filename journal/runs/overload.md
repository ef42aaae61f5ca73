# Runs under overload
Status: a record of runs before release 0.4.0.

These steered [one-rule](../one-rule.md) and [never-collapse](../never-collapse.md). All ran on virtual machines that share hosts, and whose processors differ by up to two times.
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

## The last builds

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

## Earlier builds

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
