# A killed node once ended by itself when it was started again

State: open
Covers: K15

**Found by** the history check's overloads, once, on a build before `45c8f5f`. Its log was lost.

**Cause.** Not known, and it may well be gone.

- It was not the old process's `LOCK` or port. That build's check already waited for the process to end.
- It was not an outgoing connection, at Linux's default range. The nodes' ports lay below that.
- It is unlike [the paused node that vanished](paused_node_ends_with_its_shell.md), as that fault pauses none.
- It is unlikely to be `Pdeathsig`, which fires when the starting thread ends. Go ends a thread only under a goroutine that stays locked to it, and nothing in the check or its libraries does that.
- Another check on that host may have taken a port. Until `a2b1e7b` nothing reserved the ports of a killed node (ports_handed_out_twice.md).
- It may have been the cache's panic, which `bccffb7` fixed after that build.

Without the log, neither of the last two can be proved.

**Fix.** None besides those two. A node's log now also names a signal that killed it.

**Tests.** `TestLargeAKilledNodeStartsAgainAfterAFlood`, behind the tag `large` (docs/internals/history-check.md), repeats the fault. On `33e73bc`, with four cores and a network namespace of its own, the node started in all of seeds 1 to 20, and every promise was kept. On `d33b5771` it started in 7 runs of 7 of that fault. So the test was not seen to show the bug.

**Cost.** None.
