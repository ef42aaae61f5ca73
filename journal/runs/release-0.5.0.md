# Runs for release 0.5.0

## The main job against `aaeaffb`

Medians, 0.4.0 first. [performance.md](../../docs/performance.md#against-release-040) has the commands and the two largest sets.

| Commit | Runs each | Dashboards p50, ms | CPU a dashboard, ms | Slowest write in a pause, ms | Thousand points a CPU second |
|---|---|---|---|---|---|
| Before `c0cf746` | | | | 143 / 232 | |
| `c0cf746` | 3 | 11.4 / 11.4 | 40 / 38 | 121 / 210 | 429 / 434 |
| `719401a` | 3 | 11.1 / 12.8 | 37 / 42 | 258 / 364 | 447 / 414 |
| `719401a` | 6 | | | | 440 / 435 |
| `623b349` | 8 | 11.7 / 11.3 | 37 / 37 | 266 / 240 | |
| `4c1e05b` | 3 | 12.0 / 11.2 | 55 / 43 | 121 / 170 | 396 / 340 |
| `4c1e05b`, on a crowded host | 3 | | | | 272 / 356 |
| `4c1e05b` | 3 | | | | 446 / 373 |

The third row's costs did not repeat in the larger sets. The slowest write is of only 41, and its ranges overlap in the sets whose ranges were kept.
At `4c1e05b` the CPU of a dashboard fell from run to run for both, so that is no gain. The crowded set's runs waited up to 255 s for their cores, and tell nothing.

## Checks of the second session

| Check | Commit | Result |
|---|---|---|
| `go test ./...` on two cores | `a2b1e7b` | Passed |
| Full CI on 8 cores | `c551c0b` | Failed: [deadlock_check_misses_readers](../bugs/deadlock_check_misses_readers.md) |
| Full CI on 17 cores | `623b349` | Failed: [stuck_leader_picks_removed_heir](../bugs/stuck_leader_picks_removed_heir.md) |
| `TestPromisesHoldUnderFaults`, six times on 7 or 8 cores | `42f9f00` | Passed |
| Rolling upgrades from both releases | `6a0cc01`, `d610fb8` | Every promise was kept, in all four |
| Seeds 1 to 7,500 of the simulation | Three commits, up to `d610fb8` | 4814, 5087 and 7470 failed, each by [lone_expiry_late_after_outage](../bugs/lone_expiry_late_after_outage.md) |
| The testers' 90 scripts of import, answers, deletes and loss | `7e574ea` | 89 passed, one of them when rerun with the right old program. `short_windows_at_clock_change` exits with 1, as it holds the manual's former mistake |
