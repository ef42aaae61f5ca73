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

## Before the last build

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
