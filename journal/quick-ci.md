# Making CI quick

This decision stands.

**The problem.** CI took 27 minutes on 32 cores, most of which idled. Its ten targets ran in turn, and so did the tests of the three long packages.

| Part | Before | Change | After |
|---|---|---|---|
| `sim/promises` | 497 s | Each test is parallel, with one limit on running seeds. Time is virtual, so none gets weaker | 97 s alone, for 2,430 s of CPU |
| `internal/e2e`, `check`, `node/server` and the page | 733 s and 365 s for the first two | `go test -exec` shares each package's tests out among processes. Those take turns on five sets of three cores | The longest process takes 164 s |
| The other targets | 464 s | They run beside the tests, on the other 17 cores. `current` generates in a copy, as it rewrote files under the compilers | |
| `mutants.sh --list` | | It parsed all earlier mutants to find each, and now compares names | 46 s, on a busy host |
| 200 fresh seeds of two simulations | | New. They follow from the hash of `internal`, so a failure can be repeated | |

The first whole run took 549 s, on a host that seven other jobs kept at a load of up to 140. The second took 495 s, on one that was nearly idle.

**What we did not do.** `t.Parallel()` in the tests on real clocks. Several set environment variables, and on a user's two cores two clusters at once would starve each other. Sharing tests out changes no test, and nothing below 12 cores.

**What went wrong.** The sets of cores were first named in `SHARDLINE_CORES`, which is also a node's `--cores`, so no cluster started. The page's tests then hung, and kept their cores. Each process now has a limit of 30 minutes.

**The index of bugs** is gone, as every fix rewrote it. The README links the open ones.
