# The same bits on ARM64
Status: current.

Go may fuse `x*y + z` into one instruction that rounds once. It does on ARM64 and, by default, not on x86-64. `fill(linear)` differed in this way, and no test had ever run on ARM.

## The audit

Reading for such sums misses those that span statements or inlined calls. So we had the ARM64 compiler list its instructions, and looked at each of about 110 lines with a fused one.

| Where | Finding |
|---|---|
| `fill(linear)` | Other bits. Fixed |
| The rule for outages | `math.Log` is itself compiled with fused steps, which could move the limit by a last bit. It now has its own short series for the logarithm |
| The price of a pattern, and the balancer's gain | Could differ by a last bit, and so change a refusal or a move. Fixed |
| JSON's short decimals, and `base/exact` | The same result either way. Rounded anyway, so that the check needs no exceptions by line |
| The sampler, `base/vector` and the readers of slices | Estimates, whose [bounds](../docs/internals/error-bound.md) hold either way |
| The slice writer and the fleet generator | Only products that are exact. Their frozen checksums hold under emulation |
| Costs, timings and the terminal's plot | Need not agree |

A float that is too large for its integer type also converts differently: ARM64 saturates. The same listing gave those conversions. One could reach an answer, `fill(1e30)` of a count inside a formula, and is fixed.

## Keeping it so

A test finds a fused sum only if its numbers happen to round differently. `scripts/fused.sh` finds every one in the packages that make answers or replicated state, in a few seconds.

`scripts/arm64.sh` runs the tests of exactness under QEMU, which shows that the estimates' bounds do hold. All of them passed unchanged, but `sampling/stitch` alone took 200 s. Without the tests of damage and refreshes the run still took 13 CPU-minutes,
so the three longest loops now take every seventh seed there. That leaves 8 CPU-minutes, or 83 s on a busy machine of 32 cores.

We also filled and sealed a node on x86-64, and reopened its directory with the ARM64 program under QEMU. Nine charts and a filled aggregate, 1.9 MB in all, were the same bytes.
