# The project's check before release 0.7.0

These are the runs of [`check local`](../../docs/internals/history-check.md) after those of [the last record](history-check-0.7.0.md#the-projects-own-check). All had `--tmpfs`, so a loss of power drops unsynced writes. The host was busy on its other cores.

## The closing runs

**None showed a loss or a wrong answer, but three of twelve failed, and one was stopped.** The model that wrote the fixes below ran them. They had eight cores of their own unless they say otherwise, and all but those of power had TLS.
The three builds differ only in code for rules. The check's load has no rules and no SQL.

| Build | Faults | Requests | Result |
|---|---|---|---|
| `e02c1bdd` | **Power:** `--slice 10s --rounds 2 --fault power,power-all,power-cut,old-disk-in-power-cut,stalled-disk,failed-fsync,power-all` | 112,967 | Passed |
| `e02c1bdd` | The 24 from `kill` to `old-disk-in-power-cut` | 223,156 | Passed |
| `e02c1bdd` | The 21 from `torn-log` to `failed-fsyncs` | 155,343 | Passed |
| `e02c1bdd` | The 7 from `place-by` to `grow` | 79,287 | Passed |
| `b5f43a96` | The nine overloads, on two shared cores | 24,167 | **Failed.** Another client's dashboard took 2.05 s as `crowd-and-pause` began, where 2 s are allowed. That is [the open bug](../bugs/k24_k26_first_wave.md) |
| `b5f43a96` | The same, with `--core-each` | 23,157 | Passed |
| `b5f43a96` | Cells: `--nodes 12 --rate 50 --fault place-by,kill,pause,cut-off,empty-disk,power-all` | 21,201 | Passed |
| `b5f43a96` | `--offload`, with the default slices of a minute | 105,968 | **Failed** before its first fault, as nothing was offloaded in three minutes |
| `cc34ef0f` | The same at `--rate 40`, on three cores | 43,917 | **Failed** in the same way. Release 0.6.1 passed `slow-store` there, with under 50 of 2,100 slices offloaded after 80 s |
| `cc34ef0f` | `--offload --cold --slice 1h --rate 20`, on five cores: the seven faults of the store, `kill` and `power-all` | 64,122 | Passed |
| `b5f43a96` | Power again | 10,522 | **Stopped** after 26 s, to free the cores for the last two runs |
| `cc34ef0f` | Power again | 115,703 | Passed |

The two runs that offloaded nothing made no final reads. By the code, their cause is that windows wait for the survey of their [span](../spans.md), and that waits up to 20 minutes for a pause in late points. With windows of a minute, this load leaves none. No run waited that long to confirm it.

**Not run:** all faults in one piece, `--long`, `--wide`, `--voters`, and offloading together with cells. The faults were divided because slices pile up, as the comparison below shows. So the later ones met fewer slices than they would in one run.

## Before the last fixes

**None showed a loss or a wrong answer.** They led to three fixes, and to two of the check itself.

| Build | Faults | Cores | Result |
|---|---|---|---|
| `357f716c`, logging its refusals | The losses of power, at half the rate | 2, shared with builds | **Failed.** Three gateways [stayed overloaded](../bugs/overload_outlasts_its_cause.md), and 253 requests failed without an excuse |
| `357f716c` | `move`, and all from `backup` on, with TLS | 6, shared with builds for seven minutes | **Failed.** Two charts [timed out](../bugs/short_runs_copied_one_by_one.md) in `grow`. Its moves then passed the check's three minutes, so the final reads were not made |

### Beside release 0.6.1

Each release ran its own check, with TLS, on four cores. The two ran at the same time, and swapped cores between runs.

| | 0.6.1 | With the first of those fixes |
|---|---|---|
| Ready after `deleted-slices`, with about 9,000 slices | 23 s | 22 s |
| After `truncated-slices`, with about 15,000 | 36 s | 32 s |
| `grow`, with about 7,000, at `2430dcd0` | 85 s, 73 s | 117 s, 68 s |

So the long recoveries are no regression. The load seals every two seconds and writes to ever new windows, and so leaves 30 to 80 slices of about 2 KB a second. A node restores about 400 of those a second, at half of its disk's time.
A run of every fault in one piece thus outgrows the check's limits of 90 s and three minutes on such a host. The record of 0.6.1 in the first two rows was not judged. The other five kept every promise.

| The overloads | Passed | What failed |
|---|---|---|
| 0.6.1 | 1 of 3 | Another client's dashboard took 1.01 to 1.02 s, three times |
| With the first fix | 1 of 3 | Dashboards of 2.8 and 3.1 s, and a write of 1.08 s. The p99 of a crowd's answers was 3.8 s |
| With three places for spared queries | 0 of 2 | A dashboard of 2.2 s and one of 2.3, in `crowd` |
| With [the whole fix](../bugs/spared_queries_wait_for_one_place.md): only `flood`, `crowd` and `huge`, eight in a run | 1 of 2 | A write of 1.29 s, in `crowd` |

The waits of seconds were a regression. Those just over 1 s are [the open bug](../bugs/k24_k26_first_wave.md), which both releases have.

### Changes to the check

- With `--port`, `backup` gave its second cluster the ports of nodes that had moved. `move` and then `backup` now pass. No test in CI fixes its ports, so none covers this.
- The judge decodes a record and judges its boards on all cores, and keeps one copy of equal lists of times or values. No rule changed. A record of 65,000 requests now holds 328 MiB in place of 654. One of 447,000 took 97 s and 6.8 GiB on eight cores, where the old judge, beside other runs, had not finished after five minutes.
- The old judge gave the same report, line for line, for the first closing run.
